"""Calls between nodes, and between a node and its children."""
