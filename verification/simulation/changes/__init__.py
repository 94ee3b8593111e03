"""Edits, recuts and reassignments under faults, with the real `Member`, cells and files, in virtual time."""
