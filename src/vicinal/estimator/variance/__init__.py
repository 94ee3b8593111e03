"""Factors on the kernel's variance, for places that are livelier or calmer than their cell."""
