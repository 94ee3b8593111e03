"""Runs the archive's work in a node."""
