"""Calls over one stream, to a peer or to a child process."""
