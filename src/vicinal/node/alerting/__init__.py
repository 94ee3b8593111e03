"""Connects the alerts to a node: its disk, its peers and its status."""
