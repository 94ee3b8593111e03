"""What a live run cost, how long it waited, and whether its answers were right."""
