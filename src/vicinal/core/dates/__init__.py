"""Dates, time zones and local calendars."""
