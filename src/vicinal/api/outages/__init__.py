"""Outages, and what if there were one, for the routes and for receivers."""
