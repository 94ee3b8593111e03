"""The corrected view: the hours as read, with staff's amendments, as daily files in the desk's store."""
