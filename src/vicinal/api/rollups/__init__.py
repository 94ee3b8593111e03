"""Results over hours and days, and their cache."""
