"""The log of what staff have asked for, as immutable objects in a store."""
