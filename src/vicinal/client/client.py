"""The reads of `docs/api.md`, as methods."""

import ssl
import threading
import time
import warnings
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from http.client import HTTPResponse
from pathlib import Path
from typing import Any, Literal, Self, TypedDict, Unpack
from urllib.parse import quote, urlencode

import msgspec
import numpy as np
import pyarrow as pa
from cachetools import LRUCache

from vicinal.client.transport import Answer, Refusals, Transport
from vicinal.core.errors import InputError, Unavailable
from vicinal.results.table import LIKELY, schema_of
from vicinal.schema.arrow import gaps, naming_unavailable, table_of, unavailable
from vicinal.schema.directory import GATEWAY_COLUMNS, SENSOR_COLUMNS
from vicinal.schema.errors import NotFound, NotPublished, Superseded
from vicinal.schema.gaps import unfilled
from vicinal.schema.limits import LISTED_MAX, WAIT_S_MAX
from vicinal.schema.pointer import Newest, Pointer
from vicinal.site import paths
from vicinal.site.auth.grants import revoked_certificates
from vicinal.site.auth.tls import client_context
from vicinal.site.auth.tokens import node_token, reader_token
from vicinal.site.settings import read_settings

Time = datetime | float | str
"""An aware datetime, Unix seconds, or RFC 3339."""
Names = str | Sequence[str]
Step = Literal["window", "hour", "day", "month", "year"]
BLOCK_BYTES_MAX = 256 << 20
SILENCE_S = 1.5
"""Three heartbeats."""
COMPACT_TYPES = {"status": "u1", "suspect": "?", "mean": "<f4", "lo": "<f4", "hi": "<f4"}
COMPACT_TYPES |= dict.fromkeys(LIKELY, "<f4")


class Filters(TypedDict, total=False):
    confidence: float | None
    kind: Names | None
    stat: Names | None
    view: Literal["read", "screened", "first"] | None
    likely: bool | None


class IncompleteHistory(UserWarning):
    """A history with no `start` lacks a period that cannot be confirmed, or is not filled in, yet."""


class _Event(msgspec.Struct):
    cell: str
    window_start: datetime
    serial: int
    results: list[dict[str, Any]] = []
    sensors: dict[str, bytes] | None = None
    silent_gateways: list[str] | None = None
    configuration: int | None = None
    unavailable: tuple[str, ...] = ()


@dataclass(frozen=True)
class Change:
    """A cell's window, new or revised. To carry on after it later, pass `cursor` to `Client.changes`."""

    cursor: str
    cell: str
    window_start: datetime
    serial: int
    results: pa.Table
    sensors: pa.Table | None
    """In the compact form: status, suspect, mean, lo and hi, in the order of `Client.cell_sensors`."""
    silent_gateways: list[str] | None
    configuration: int | None = None
    """In the compact form: what to pass to `Client.cell_sensors`."""
    unavailable: tuple[str, ...] = ()
    """With `partial`: the districts that the stream is without. What they miss comes when they are back."""


class Client:
    """Tries each node in turn for `timeout_s`, then raises `Unavailable`. Threads may share one."""

    def __init__(
        self,
        urls: Names,
        token: str | None = None,
        ca: Path | str | ssl.SSLContext | None = None,
        timeout_s: float = 10.0,
    ) -> None:
        """`ca` is the site's `ca.pem`."""
        context = (
            ca if ca is None or isinstance(ca, ssl.SSLContext) else ssl.create_default_context(cafile=ca)
        )
        self.transport = Transport([urls] if isinstance(urls, str) else urls, token, context, timeout_s)
        self._pointer: Pointer | None = None
        self._blocks: LRUCache[str, bytes] = LRUCache(BLOCK_BYTES_MAX, len)
        self._lock = threading.Lock()

    @classmethod
    def for_site(cls, path: Path | str, timeout_s: float = 10.0) -> Self:
        """A client for a site's folder, or for a reader's or a node's bundle."""
        settings = read_settings(Path(path))
        nodes = (node.name for node in settings.nodes if paths.node_token(Path(path), node.name).exists())
        token = reader_token(path) or next((node_token(path, name) for name in nodes), None)
        client = cls(settings.reader_urls(), token, client_context(path), timeout_s)
        client.transport.names = dict(
            zip(settings.reader_urls(), (n.name for n in settings.nodes), strict=True)
        )
        client.transport.revoked = revoked_certificates(Path(path))
        return client

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.transport.close()

    def get(self, path: str, **parameters: Any) -> Any:
        """Any route's JSON."""
        return msgspec.json.decode(self.transport.get(path_with(path, **parameters)).body)

    def districts(self, *, partial: bool = False, **filters: Unpack[Filters]) -> pa.Table:
        """`partial` leaves out cells that cannot be confirmed. `unavailable` names their districts."""
        return self._results("/v1/districts", partial=partial or None, **filters)

    def latest(
        self, scope: Names = "district", *, partial: bool = False, **filters: Unpack[Filters]
    ) -> pa.Table:
        """Each cell's newest window, by URLs that caches may keep. It fetches only what has changed.

        Behind a cache it may be a second old, but it is never older than what it last returned, unless the
        nodes have retracted that.
        """
        until_s = time.monotonic() + self.transport.timeout_s
        while True:
            pointer = msgspec.json.decode(
                self.transport.get(path_with("/v1/latest", partial=partial or None)).body, type=Pointer
            )
            held = self._pointer
            retracted = held is not None and not all(map(self._stands, held.ahead_of(pointer)[:1]))
            with self._lock:
                kept = None if retracted and self._pointer is held else self._pointer
                self._pointer = pointer.or_later(kept or pointer)
                pointer = pointer.at_least(self._pointer)
            try:
                if pointer.unavailable and not partial:
                    raise Superseded("a cache is behind an earlier, partial answer")
                paths = [
                    path_with(cell.url, scope=scope, format="arrow", **filters) for cell in pointer.cells
                ]
                blocks = _joined(list(map(self._block, paths)), filters)
                return naming_unavailable(blocks, pointer.unavailable)
            except Superseded as error:
                if time.monotonic() > until_s:
                    raise Unavailable("the newest window keeps being revised") from error
                time.sleep(0.1)

    def district(self, id: str, at: Time | None = None, **filters: Unpack[Filters]) -> pa.Table:
        return self._results(_path("district", id), at=at, **filters)

    def sensor(self, id: str, at: Time | None = None, **filters: Unpack[Filters]) -> pa.Table:
        return self._results(_path("sensor", id), at=at, **filters)

    def place(self, id: str, at: Time | None = None, **filters: Unpack[Filters]) -> pa.Table:
        return self._results(_path("place", id), at=at, **filters)

    def places(self, bbox: Sequence[float] | None = None, **filters: Unpack[Filters]) -> pa.Table:
        return self.window(scope="place", bbox=bbox, **filters)

    def point(self, lat: float, lon: float, at: Time | None = None, **filters: Unpack[Filters]) -> pa.Table:
        """What a sensor would read at any spot. The rows have no version."""
        return self._results("/v1/point", lat=lat, lon=lon, at=at, **filters).drop_columns("version")

    def exposure(self, at: Time | None = None, confidence: float | None = None) -> list[dict[str, Any]]:
        """For each district and rule: the people at listed places who are surely over, and who may be."""
        return list(self.get("/v1/exposure", at=at, confidence=confidence)["exposure"])

    def evidence(self, id: str, at: Time | None = None) -> dict[str, list[str]] | None:
        """The `sensors` and `gateways` that a sensor's estimate used."""
        evidence: dict[str, list[str]] | None = self.get(_path("sensor", id), at=at, explain=True)["evidence"]
        return evidence

    def window(
        self,
        start: Time = "latest",
        *,
        scope: Names | None = None,
        bbox: Sequence[float] | None = None,
        cell: str | None = None,
        wait: float = 0.0,
        partial: bool = False,
        **filters: Unpack[Filters],
    ) -> pa.Table:
        """Waits up to `wait` seconds for the window to be published, then raises `NotPublished`."""
        until_s, route = time.monotonic() + wait, f"/v1/windows/{quote(_text(start), safe='')}"

        def path() -> str:
            left_s = round(min(max(until_s - time.monotonic(), 0.0), WAIT_S_MAX), 3)
            return path_with(
                route,
                scope=scope,
                bbox=bbox,
                cell=cell,
                wait=left_s,
                partial=partial or None,
                format="arrow",
                **filters,
            )

        while True:
            try:
                return pa.ipc.open_stream(self.transport.get(path).body).read_all()
            except NotPublished:
                if time.monotonic() >= until_s:
                    raise
                time.sleep(0.02)

    def district_history(
        self,
        id: str,
        start: Time | None = None,
        end: Time | None = None,
        step: Step = "window",
        tz: str | None = None,
        **filters: Unpack[Filters],
    ) -> pa.Table:
        return self.history("district", [id], start, end, step, tz, **filters)

    def sensor_history(
        self,
        id: str,
        start: Time | None = None,
        end: Time | None = None,
        step: Step = "window",
        tz: str | None = None,
        **filters: Unpack[Filters],
    ) -> pa.Table:
        return self.history("sensor", [id], start, end, step, tz, **filters)

    def place_history(
        self,
        id: str,
        start: Time | None = None,
        end: Time | None = None,
        step: Step = "window",
        tz: str | None = None,
        **filters: Unpack[Filters],
    ) -> pa.Table:
        return self.history("place", [id], start, end, step, tz, **filters)

    def history(
        self,
        scope: Literal["sensor", "district", "place"] = "district",
        ids: Sequence[str] = (),
        start: Time | None = None,
        end: Time | None = None,
        step: Step = "window",
        tz: str | None = None,
        *,
        partial: bool = False,
        **filters: Unpack[Filters],
    ) -> pa.Table:
        """The results of these ids, or of every district, over a range of time."""
        query = {"from": start, "to": end, "step": step, "tz": tz, "partial": partial or None, **filters}
        pages = list(self.history_pages(scope, ids, whole=start is not None, **query))
        rows = _joined(pages, filters).combine_chunks()
        if skipped := " and ".join(dict.fromkeys(str(gap) for page in pages for gap in gaps(page))):
            warnings.warn(f"this history lacks {skipped}, for now", IncompleteHistory, stacklevel=2)
        lost = sorted({district for page in pages for district in unavailable(page)})
        return naming_unavailable(rows, lost if partial else None)

    def history_pages(
        self, scope: str, ids: Sequence[str], whole: bool = False, **parameters: Any
    ) -> Iterator[pa.Table]:
        path: str | None = path_with("/v1/history", scope=scope, format="arrow", **parameters) + named(ids)
        while path:
            answer = self.transport.get(path, _check_whole) if whole else self.transport.get(path)
            yield pa.ipc.open_stream(answer.body).read_all()
            path = answer.next

    def rolling(
        self,
        scope: Literal["sensor", "district", "place"],
        id: str,
        period: Literal["hour", "day"] = "hour",
        at: Time | None = None,
        **filters: Unpack[Filters],
    ) -> pa.Table:
        return self._results(f"{_path(scope, id)}/rolling", period=period, at=at, **filters)

    def nowcast(
        self, id: str, at: Time | None = None, confidence: float | None = None, likely: bool | None = None
    ) -> dict[str, Any]:
        return dict(self.get(f"{_path('district', id)}/nowcast", at=at, confidence=confidence, likely=likely))

    def alerts(self, **parameters: Any) -> dict[str, Any]:
        return dict(self.get("/v1/alerts", **parameters))

    def outages(
        self, start: Time | None = None, end: Time | None = None, **parameters: Any
    ) -> dict[str, Any]:
        """The `open` outages, with their order of repair, and all the `past` ones that ended in a period."""
        page = answer = dict(self.get("/v1/outages", **{"from": start, "to": end} | parameters))
        while page["next"] and start is not None:
            page = self.get(
                "/v1/outages", **parameters | {"from": start, "to": page["next"], "state": "past"}
            )
            answer |= {"past": answer["past"] + page["past"], "next": page["next"]}
        return answer

    def outage(self, id: str, at: Time | None = None) -> dict[str, Any]:
        return dict(self.get(_path("outage", id), at=at))

    def suspects(self) -> list[dict[str, Any]]:
        """The sensors that are suspect or muted now, and why."""
        return list(self.get("/v1/suspects")["suspects"])

    def sensors(
        self, ids: Sequence[str] = (), labels: Mapping[str, str] | None = None, **filters: Any
    ) -> pa.Table:
        """The whole list, or those with these ids, labels, `district`, `gateway` or `kind`."""
        return self._listed("sensors", SENSOR_COLUMNS, ids, labels or {}, filters)

    def gateways(
        self, ids: Sequence[str] = (), labels: Mapping[str, str] | None = None, **filters: Any
    ) -> pa.Table:
        """The whole list, or those with these ids, labels or `district`, or those that are `silent`."""
        return self._listed("gateways", GATEWAY_COLUMNS, ids, labels or {}, filters)

    def whatif(
        self, silent: Names, minutes: float | None = None, confidence: float | None = None
    ) -> dict[str, Any]:
        """Districts' bounds, had the gateways with any of these labels died. Each is LABEL=VALUE."""
        query = urlencode({"silent": silent}, doseq=True)
        return dict(self._get_with(path_with("/v1/whatif", minutes=minutes, confidence=confidence), query))

    def _get_with(self, path: str, query: str) -> Any:
        return msgspec.json.decode(self.transport.get(f"{path}{'&' if '?' in path else '?'}{query}").body)

    def _listed(
        self,
        what: str,
        columns: pa.Schema,
        ids: Sequence[str],
        labels: Mapping[str, str],
        filters: dict[str, Any],
    ) -> pa.Table:
        query = urlencode({"id": ids, "label": list(map("=".join, labels.items()))}, doseq=True)
        pages = [self._get_with(path_with(f"/v1/{what}", **{"limit": LISTED_MAX} | filters), query)]
        while pages[-1]["next"]:
            pages.append(self.get(pages[-1]["next"]))
        labelled = pa.field("labels", pa.struct(dict.fromkeys(pages[-1]["labels"], pa.string())))
        return pa.Table.from_pylist([row for page in pages for row in page[what]], columns.append(labelled))

    def cell_sensors(self, cell: str, configuration: int | None = None) -> pa.Table:
        return pa.table(self.get(_path("cell", cell), configuration=configuration)["sensors"])

    def status(self) -> dict[str, Any]:
        """The view of the node that answers."""
        return dict(self.get("/v1/status"))

    def changes(
        self,
        *,
        scope: Names | None = None,
        ids: Sequence[str] = (),
        form: Literal["rows", "compact", "notice"] = "rows",
        cursor: str | None = None,
        start: Time | None = None,
        partial: bool = False,
        **filters: Unpack[Filters],
    ) -> Iterator[Change]:
        """Every new and revised window, at least once, for ever. It resumes on another node by itself."""
        failures: dict[str, str] = {}
        turns, refusals = self.transport.turns(failures), Refusals(self.transport.urls)
        while True:
            url, patience_s = next(turns)
            path = path_with(
                "/v1/changes",
                scope=scope,
                form=form,
                cursor=cursor,
                partial=partial or None,
                **{"from": start},
                **filters,
            )
            try:
                with self.transport.open(url, path + named(ids), patience_s, SILENCE_S) as response:
                    for number, event in enumerate(_events(response)):
                        if event["event"] == b"unavailable":
                            raise Unavailable(msgspec.json.decode(event["data"])["detail"])
                        cursor = event["id"].decode()
                        if number:  # Even a stream that cannot go on begins with a heartbeat.
                            turns, refusals = self.transport.turns(failures), Refusals(self.transport.urls)
                        if event["event"] == b"results":
                            yield _change(cursor, event["data"], bool(filters.get("likely")))
            except (Unavailable, InputError) as error:
                failures[url] = str(error)
                refusals.note(url, error)
                self.transport.leave(url)

    def _results(self, path: str, **parameters: Any) -> pa.Table:
        answer = self.get(path, **parameters)
        rows = table_of(answer["results"], bool(parameters.get("likely")))
        return naming_unavailable(rows, answer.get("unavailable"))

    def _stands(self, newest: Newest) -> bool:
        """Whether the window is still published. No cache keeps this answer."""
        try:
            self.window(newest.window_start, scope="district", cell=newest.cell, stat="avg")
        except (NotPublished, NotFound):
            return False
        return True

    def _block(self, path: str) -> pa.Table:
        with self._lock:
            body = self._blocks.get(path)
        if body is None:
            body = self.transport.get(path).body
            with self._lock:
                self._blocks[path] = body
        return pa.ipc.open_stream(body).read_all()


def _check_whole(answer: Answer) -> None:
    if lacking := gaps(pa.ipc.open_stream(answer.body).schema.empty_table()):
        raise Unavailable(unfilled(lacking))


def _joined(tables: list[pa.Table], filters: Filters) -> pa.Table:
    return pa.concat_tables(tables or [schema_of(bool(filters.get("likely"))).empty_table()])


def path_with(path: str, **parameters: Any) -> str:
    query = urlencode({name: _text(value) for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def _path(scope: str, id: str) -> str:
    return f"/v1/{scope}s/{quote(id, safe='')}"


def named(ids: Sequence[str]) -> str:
    return "".join(f"&id={quote(id, safe='')}" for id in ([ids] if isinstance(ids, str) else ids))


def _text(value: Any) -> str:
    if isinstance(value, datetime):
        if value.tzinfo is None:
            raise InputError(f"the time {value} has no time zone; give it one, such as tzinfo=UTC")
        return value.isoformat()
    if isinstance(value, bool):
        return str(value).lower()
    return ",".join(map(str, value)) if isinstance(value, list | tuple) else str(value)


def _events(response: HTTPResponse) -> Iterator[dict[str, bytes]]:
    """The fields of each whole event. A stream never ends well, so its end is an error."""
    fields: dict[str, bytes] = {}
    for line in response:
        if line == b"\n":
            yield fields
            fields = {}
        else:
            name, _, value = line.partition(b": ")
            fields[name.decode()] = value[:-1]
    raise Unavailable("the stream ended")


def _change(cursor: str, data: bytes, likely: bool) -> Change:
    event = msgspec.json.decode(data, type=_Event)
    sensors = event.sensors and pa.table(
        {
            name: np.frombuffer(event.sensors[name], kind)
            for name, kind in COMPACT_TYPES.items()
            if name in event.sensors
        }
    )
    results = table_of(event.results, likely)
    return Change(
        cursor,
        event.cell,
        event.window_start,
        event.serial,
        results,
        sensors,
        event.silent_gateways,
        event.configuration,
        event.unavailable,
    )
