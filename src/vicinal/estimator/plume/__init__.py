"""Room in the bounds for a source, such as a fire, among the silent sensors."""
