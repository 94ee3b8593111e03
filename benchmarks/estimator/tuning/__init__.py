"""Fits the rule that widens bounds, on many simulated runs."""
