"""Types and errors that the API shares with its clients."""
