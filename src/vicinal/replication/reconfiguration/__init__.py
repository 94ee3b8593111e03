"""Decides which plan follows the newest one."""
