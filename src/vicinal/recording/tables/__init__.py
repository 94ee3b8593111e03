"""Reads CSV, Parquet and GeoJSON tables as people save them."""
