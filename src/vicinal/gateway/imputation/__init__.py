"""Fills the gaps in part-filled sensors' windows, and finds outliers."""
