"""Measurements of the order of repair, and of `vicinal whatif`."""
