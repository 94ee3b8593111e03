"""The summaries on this node's disk, which no majority has confirmed to be the newest."""

import asyncio
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import NamedTuple, TypeVar

from vicinal.results.block import Summary
from vicinal.results.codec import decode_summary
from vicinal.storage.reader import BlockReader

T = TypeVar("T")


class _Entry(NamedTuple):
    window: int
    summary: Summary


class OwnBlocks:
    """An `alerts.status.Reads`. It is used only while a cell is lost, so it keeps no file open."""

    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir

    async def newest(self, cell: str) -> _Entry | None:
        extent = await self._read(cell, BlockReader.extent)
        return await self.window(cell, extent[1]) if extent else None

    async def window(self, cell: str, window: int) -> _Entry | None:
        return next(iter(await self.windows(cell, window, window + 1)), None)

    async def windows(self, cell: str, first: int, end: int) -> list[_Entry]:
        stored = await self._read(cell, lambda reader: list(reader.summaries(first, end)))
        return [_Entry(window, decode_summary(summary)) for window, _, summary in stored]

    async def spans(self, cell: str, first_span: int) -> list[int]:
        return [span for span in await self._read(cell, BlockReader.spans) if span >= first_span]

    async def _read(self, cell: str, read: Callable[[BlockReader], T]) -> T:
        def opened() -> T:
            with closing(BlockReader(self._data_dir, cell)) as reader:
                return read(reader)

        return await asyncio.to_thread(opened)
