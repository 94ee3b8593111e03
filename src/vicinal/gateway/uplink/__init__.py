"""Delivers the spool to the central tier."""
