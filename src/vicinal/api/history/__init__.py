"""Reads that go through many stored windows."""
