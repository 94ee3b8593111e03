"""Sizes and times of history, on nodes and in the archive. `docs/archive.md` has the commands."""
