"""Runs in which little is known, or an event is not the stated one. Their sizes and times are random."""
