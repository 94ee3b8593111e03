"""Decides which configuration follows the newest one."""
