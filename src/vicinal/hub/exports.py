"""The files in which a hub keeps, for the operator, what it has confirmed and cannot count.

They have no limit but the disk. These methods block, and return only once the lines are synced.
"""

import csv
import io
import json
import os
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np

from vicinal.gateway.spool import uncounted
from vicinal.hub.held import Unread
from vicinal.hub.readings import Heard
from vicinal.site.files import sync

UNREAD = "unread.jsonl"
TAIL_BYTES = 4 << 20
"""A line that is among the file's last so many bytes is not added again, as it would be after a crash."""


class Exports:
    def __init__(self, data_dir: Path) -> None:
        self._data_dir = data_dir

    def add_readings(self, heard: Heard, name_of: Callable[[int], str]) -> None:
        """`name_of` gives a key's `ID/KIND`. Raises `OSError`."""
        names = {key: _csv_line(name_of(key).rsplit("/", 1))[:-2] for key in np.unique(heard.key).tolist()}
        rows = zip(heard.key.tolist(), heard.ms.tolist(), heard.value.tolist(), strict=True)
        lines = [b"%.3f,%b,%.7g\r\n" % (ms / 1000, names[key], value) for key, ms, value in rows]
        _append(self._data_dir / uncounted.NAME, lines, _csv_line(["time", "sensor_id", "kind", "value"]))

    def add_messages(self, item: Unread, cause: str) -> None:
        """A byte that is not UTF-8 is written as an escape from `\\udc80` on. Raises `OSError`."""
        head = {"received": round(item.received_s, 3), "input": item.source, "cause": cause}
        rows = (
            head | {"topic": topic, "payload": payload.decode(errors="surrogateescape")}
            for topic, payload in zip(item.topics, item.payloads, strict=True)
        )
        _append(self._data_dir / UNREAD, [json.dumps(each).encode() + b"\n" for each in rows])


def _csv_line(fields: Iterable[str]) -> bytes:
    csv.writer(text := io.StringIO()).writerow(fields)
    return text.getvalue().encode(errors="backslashreplace")


def _append(path: Path, lines: list[bytes], heading: bytes = b"") -> None:
    if not lines:
        return
    with path.open("a+b") as file:
        file.seek(max((size := file.seek(0, os.SEEK_END)) - TAIL_BYTES, 0))
        known = file.read().splitlines(keepends=True)
        if known and not (last := known[-1]).endswith(b"\n"):
            # A write of these very lines was torn, or else an editor saved the file with no line end.
            if any(each.startswith(last) for each in (heading, *lines)):
                size = file.truncate(size - len(last))
            else:
                file.write(b"\n")
        if not size:
            file.write(heading)
        old = set(known)
        file.writelines(each for each in lines if each not in old)
    sync(path)
    sync(path.parent)
