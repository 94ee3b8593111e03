"""The map: its page, and the routes that it reads."""
