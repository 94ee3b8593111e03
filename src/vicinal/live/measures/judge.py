"""Checks the answers that clients got about one cell, with the scorer that `vicinal score` uses."""

import io
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.json

from vicinal.core.arrays import Ints
from vicinal.live.readers.log import Read, load_body, load_reads
from vicinal.live.scenario import Scene, Story
from vicinal.replay.scorer import Scorer
from vicinal.replay.verdict import Report
from vicinal.results.table import SCHEMA
from vicinal.site.site import Site

FINDINGS = "findings.json"
JSON_BATCH = 2000
_PLAIN = pa.schema(
    field.with_type(field.type.value_type) if pa.types.is_dictionary(field.type) else field
    for field in SCHEMA
)
_JSON = pyarrow.json.ParseOptions(
    explicit_schema=pa.schema({"results": pa.list_(pa.struct(list(_PLAIN)))}),
    unexpected_field_behavior="ignore",
)
_BLOCKS = pyarrow.json.ReadOptions(block_size=1 << 26)


class Findings(msgspec.Struct, frozen=True):
    report: Report
    went_back: int
    """Averages whose version was lower than in an answer that had come before the request."""
    revised: int
    """Averages that were read under more than one version."""
    on_time: int = 0
    """Sensors' averages of which some reading was sent as the window closed."""
    unheard: int = 0
    """Those of them that were first read with no reading in."""


class Versions:
    """Compares the answers to one question, in the order that they came."""

    def __init__(self) -> None:
        self.went_back = 0
        self._seen: dict[tuple[int, bool], list[tuple[float, Ints]]] = defaultdict(list)

    def note(self, read: Read, table: pa.Table) -> None:
        seen = self._seen[read.windows[0], read.whole]
        versions = table["version"].filter(pc.equal(table["stat"], "avg")).to_numpy().astype(np.uint16)
        for read_s, earlier in seen:
            if read_s < read.asked_s and len(earlier) == len(versions):
                self.went_back += int((versions < earlier).sum())
        seen.append((read.done_s, versions))

    def revised(self) -> int:
        ends = ((seen[0][1], seen[-1][1]) for seen in self._seen.values())
        return sum(int((last > first).sum()) for first, last in ends if len(first) == len(last))


def _count_unheard(scene: Scene, window: int, table: pa.Table) -> tuple[int, int]:
    """How many of the window's sensors were reported on time, and how many of those the table lacks."""
    city, close_s = scene.city, scene.story.timing.close_s(window)
    away = [city.gateway_index[each.id] for each in scene.outages if each.start_s < close_s <= each.end_s]
    on_time = ~np.isin(city.gateway, away) & ~scene.dropped(window).all(axis=1)
    unheard = table["id"].filter(pc.equal(table["observed"], 0)).cast(pa.string())
    lacking = pc.is_in(pa.array(city.sensor_ids), unheard.combine_chunks()).to_numpy(zero_copy_only=False)
    return int(on_time.sum()), int((on_time & lacking).sum())


def _tables(folder: Path) -> Iterator[pa.Table]:
    """A crowd's answers. Those in JSON are small, and are parsed many at a time."""
    reads = load_reads(folder)
    for first in range(0, len(reads), JSON_BATCH):
        bodies = [load_body(folder, read) for read in reads[first : first + JSON_BATCH]]
        yield from (pa.ipc.open_stream(body).read_all() for body in bodies if body[:1] != b"{")
        if lines := b"\n".join(line for body in bodies if body[:1] == b"{" for line in _short_lines(body)):
            lists = pyarrow.json.read_json(io.BytesIO(lines), _BLOCKS, _JSON)["results"].combine_chunks()
            yield pa.Table.from_struct_array(lists.flatten()).cast(SCHEMA)


def _short_lines(body: bytes) -> list[bytes]:
    """Arrow's parser takes no document over a megabyte."""
    if len(body) < 1 << 19:
        return [body]
    rows = msgspec.json.decode(
        msgspec.json.decode(body, type=dict[str, msgspec.Raw])["results"], type=list[msgspec.Raw]
    )
    return [msgspec.json.encode({"results": rows[at : at + 500]}) for at in range(0, len(rows), 500)]


def score_cell(site_path: str, story: Story, folder: str, cell_id: str) -> None:
    site, records = Site.open(site_path), Path(folder)
    layout = site.layout(cell_id, None)
    city = layout.city.take(np.arange(layout.owned))
    scene = Scene(story, city, story.start_s, story.end_s)
    scorer = Scorer(scene, story.timing, windows=story.measured)
    versions, counts = Versions(), dict[int, tuple[int, int]]()
    for read in load_reads(records / cell_id):
        table = pa.ipc.open_stream(load_body(records / cell_id, read)).read_all()
        versions.note(read, table)
        if read.whole and read.windows[0] not in counts:
            counts[read.windows[0]] = _count_unheard(scene, read.windows[0], table)
        scorer.collect(table)
    own = pa.array(city.sensor_ids + city.district_ids)
    for path in records.glob("crowd*/"):
        for table in _tables(path):
            if len(site.plans[0].cells) > 1:
                table = table.filter(pc.is_in(table["id"], own))
            scorer.collect(table)
    on_time, unheard = (sum(each[place] for each in counts.values()) for place in range(2))
    findings = Findings(scorer.check_all(), versions.went_back, versions.revised(), on_time, unheard)
    (records / f"{cell_id}.{FINDINGS}").write_bytes(msgspec.json.encode(findings))
