"""The order of a scrub: from the newest span to the oldest, and round again, across restarts."""

from bisect import bisect_left
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path


def next_spans(place: Path, spans: Collection[int], count: int = 1) -> list[int]:
    """A place that cannot be read or written only costs order."""
    last, rising = 0, sorted(spans)
    with suppress(OSError, ValueError):
        last = int(place.read_bytes())
    at = bisect_left(rising, last)
    chosen = (rising[at:] + rising[:at])[::-1][:count]
    with suppress(OSError):
        place.write_bytes(b"%d" % chosen[-1])
    return chosen
