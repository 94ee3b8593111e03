"""What outlives a span's windows of their alerts and outages."""

from collections.abc import Iterable

import msgspec
import zstandard

from vicinal.alerts import state
from vicinal.alerts.records import WindowRecords
from vicinal.results.codec import decode_summary


def write(summaries: Iterable[bytes]) -> bytes:
    kept = {}
    for summary in map(decode_summary, summaries):
        found = state.decode(summary.alerts)
        alerts = summary.alerts if found and found.records else b""
        if alerts or summary.outages:
            kept[summary.window] = WindowRecords(alerts, summary.outages)
    return zstandard.compress(msgspec.msgpack.encode(kept))


def concatenate(files: Iterable[bytes]) -> bytes:
    kept = {window: found for data in files for window, found in read(data).items()}
    return zstandard.compress(msgspec.msgpack.encode(kept))


def read(data: bytes) -> dict[int, WindowRecords]:
    return msgspec.msgpack.decode(zstandard.decompress(data), type=dict[int, WindowRecords])
