"""A simulated operating system, on which Python programs run unchanged and deterministically.

`install` puts it behind the standard library, for good, so it needs an interpreter of its own.
"""
