"""Files readings by window, and turns each closed window into a report."""
