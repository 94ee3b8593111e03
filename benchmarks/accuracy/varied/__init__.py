"""A development generator in which every seed draws its own layout, physics and sensors.

Places are complex numbers: metres east, plus 1j times metres north. Times count from the run's start.
"""
