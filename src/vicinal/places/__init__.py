"""Estimates for spots that have no sensor, made from one block alone."""
