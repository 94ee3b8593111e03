"""Fits the kernel to the history."""
