"""Brings a replica up to date, and says what it may vote on until then."""
