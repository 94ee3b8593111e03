"""Decides when a replica proposes live and late windows."""
