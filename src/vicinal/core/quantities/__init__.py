"""What sensors measure: kinds, their channels and their units."""
