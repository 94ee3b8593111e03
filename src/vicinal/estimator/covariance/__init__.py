"""The space-time Gaussian model: its sites, its kernel and the scale that it works on."""
