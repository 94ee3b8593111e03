"""One table of all that a change to bounds or screening can gain or cost."""
