"""Estimates, their bounds, and the unseen event that bounds leave room for."""
