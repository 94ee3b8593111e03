"""What outlives a span's windows of their alerts and outages."""

from collections.abc import Iterable, Sequence

import msgspec
import zstandard

from vicinal.alerts import state
from vicinal.alerts.records import WindowRecords
from vicinal.results.codec import decode_summary


def write(summaries: Sequence[bytes]) -> bytes:
    """The last window keeps its state in any case, as that leads to the records of a district that leaves."""
    kept = {}
    for count, summary in enumerate(map(decode_summary, summaries), 1):
        found = state.decode(summary.alerts)
        alerts = summary.alerts if found and (found.records or count == len(summaries)) else b""
        if alerts or summary.outages:
            kept[summary.window] = WindowRecords(alerts, summary.outages)
    return zstandard.compress(msgspec.msgpack.encode(kept))


def concatenate(files: Iterable[bytes]) -> bytes:
    kept = {window: found for data in files for window, found in read(data).items()}
    return zstandard.compress(msgspec.msgpack.encode(kept))


def read(data: bytes) -> dict[int, WindowRecords]:
    return msgspec.msgpack.decode(zstandard.decompress(data), type=dict[int, WindowRecords])
