"""A gateway's reports on disk."""

from vicinal.gateway.spool.spool import read_spool

__all__ = ["read_spool"]
