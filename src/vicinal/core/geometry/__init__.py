"""Points and polygons in the plane."""
