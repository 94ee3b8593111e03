"""Takes the credentials that peers and the operator send, and keeps them in the node's data folder."""

import asyncio
from collections.abc import Callable

from vicinal.node.cluster.disk import on_disk
from vicinal.site.auth.tokens import Access


class CredentialKeeper:
    def __init__(self, name: str, access: Access, on_change: Callable[[], None]) -> None:
        self._name, self.access, self._on_change = name, access, on_change
        self._saving = asyncio.Lock()

    async def adopt(self, grants: bytes | None, confirms: bool = False) -> None:
        """Takes credentials, which hold even if they cannot be saved. None says that a peer has the same.

        Only a peer in good standing, or the operator, `confirms` that there are no others.
        """
        access = self.access
        access.reload()
        before = access.revision, access.confirmed
        if grants:
            access.adopt(grants)
        access.confirmed |= confirms
        if before != (access.revision, access.confirmed):
            self._on_change()
        async with self._saving:
            if not access.is_kept():
                await on_disk(self._name, access.keep)
                access.reload()
