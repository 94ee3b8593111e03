"""The views that `vicinal sql` gives DuckDB."""
