"""Lists of sensors and places, and the part of them that a gateway or a hub goes by."""
