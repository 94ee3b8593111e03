"""Checks a recorded history against the promises."""
