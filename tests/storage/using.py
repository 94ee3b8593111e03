"""Uses a store on disk."""

import asyncio

from tests.storage.writer import CELL
from vicinal.storage.store import SqliteStore


def use(folder, scenario):
    async def main():
        store = await SqliteStore.open(folder, CELL)
        try:
            return await scenario(store)
        finally:
            await store.close()

    return asyncio.run(main())
