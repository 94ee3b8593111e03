"""Planned restarts: whether a node is safe to stop, and what it hands over when it does."""
