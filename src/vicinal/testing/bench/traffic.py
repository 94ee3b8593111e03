"""Bytes through the nodes' ports, from the kernel's counters for each TCP connection. Needs Linux's `ss`."""

import re
import shutil
import subprocess
from collections import Counter
from collections.abc import Container, Mapping

_CONNECTION = re.compile(r"^\d+\s+\d+\s+\S+:(\d+)\s+(\S+)(.*)$", re.MULTILINE)
_COUNTERS = {"in": re.compile(r"bytes_received:(\d+)"), "out": re.compile(r"bytes_acked:(\d+)")}


class Traffic:
    """Counts from the first sample. What a connection carries after its last sample is missed."""

    def __init__(self, ports: Mapping[int, str], other_zones: Container[str] = ()) -> None:
        """`ports` names each listening port. `other_zones` has the IP addresses of those zones' nodes."""
        self._ports, self._other_zones = ports, other_zones
        self._last: dict[tuple[str, str, str], int] | None = None
        self.bytes = Counter[str]()
        """By "NAME_in" and "NAME_out". Of those, "between_zones" has both ways. TLS is included."""

    def sample(self) -> None:
        if not self._ports or not shutil.which("ss"):
            return
        wanted = " or ".join(f"sport = :{port}" for port in self._ports)
        command = ["ss", "-tinHO", "state", "established", f"( {wanted} )"]
        listing = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        now = {
            (port, peer, way): int(found[1])
            for port, peer, details in _CONNECTION.findall(listing)
            for way, counter in _COUNTERS.items()
            if (found := counter.search(details))
        }
        for key, count in now.items() if self._last is not None else ():
            before = (self._last or {}).get(key, 0)
            carried = count - (before if before <= count else 0)
            self.bytes[f"{self._ports[int(key[0])]}_{key[2]}"] += carried
            if key[1].rpartition(":")[0].strip("[]") in self._other_zones:
                self.bytes["between_zones"] += carried
        self._last = now
