"""What clients sent and got back, as gzipped lines of JSON in the order in which it ended."""

import gzip
import json
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Entry = dict[str, Any]


class Record:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._file = gzip.open(path, "wt", compresslevel=1)  # noqa: SIM115
        self._lock = threading.Lock()

    def add(self, kind: str, **fields: Any) -> None:
        with self._lock:
            if not self._file.closed:
                print(json.dumps({"type": kind, "time": time.time(), **fields}), file=self._file)

    def say(self, text: str) -> None:
        print(time.strftime("%T"), text, flush=True)
        self.add("step", text=text)

    def close(self) -> None:
        with self._lock:
            self._file.close()


def entries(path: Path) -> Iterator[Entry]:
    with gzip.open(path, "rt") as file:
        yield from map(json.loads, file)
