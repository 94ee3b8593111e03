"""Finds sensors that lie. `journal/screening.md` has the options that were tried, with their figures."""
