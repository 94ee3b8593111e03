"""What a node says to its read process, its workers and its peers."""
