"""Hubs: readings in from a broker or by HTTP, and every group's reports out."""
