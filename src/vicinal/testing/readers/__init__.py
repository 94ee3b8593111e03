"""The clients of a live run, and the log in which they keep every answer."""
