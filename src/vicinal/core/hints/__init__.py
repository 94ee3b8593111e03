"""What the names and values in a file or a message say of its units and its time zone."""
