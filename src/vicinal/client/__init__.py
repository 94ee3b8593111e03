"""A typed client that fails over between nodes and returns Arrow tables."""

from vicinal.client.client import Change, Client, IncompleteHistory
from vicinal.core.errors import InputError, Unavailable
from vicinal.schema.arrow import unavailable
from vicinal.schema.errors import NotFound, NotPublished, Unauthorized

__all__ = [
    "Change",
    "Client",
    "IncompleteHistory",
    "InputError",
    "NotFound",
    "NotPublished",
    "Unauthorized",
    "Unavailable",
    "unavailable",
]
