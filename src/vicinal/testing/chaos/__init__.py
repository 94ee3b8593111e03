"""Fails central nodes under load, records what clients saw, and judges the record against the promises.

It knows the central tier only as its clients and its operator do.
"""
