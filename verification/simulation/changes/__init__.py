"""Edits, recuts and handovers under faults, with the real registry, cells and files, in virtual time."""
