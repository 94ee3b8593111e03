"""Confirmed results of any cell, from this node or another."""
