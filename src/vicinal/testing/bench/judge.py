"""Checks the answers that clients got about one cell, with the scorer that `vicinal score` uses."""

import io
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.json

from vicinal.core.arrays import Ints
from vicinal.live.scenario import Scene, Story
from vicinal.replay.scorer import Scorer
from vicinal.replay.scoring.verdict import ScoreReport
from vicinal.results.table import SCHEMA
from vicinal.site.site import Site
from vicinal.testing.readers.log import Read, load_body, load_reads

FINDINGS = "findings.json"
ROWS = "rows.arrows"
_PLAIN = pa.schema(
    field.with_type(field.type.value_type) if pa.types.is_dictionary(field.type) else field
    for field in SCHEMA
)
_JSON = pyarrow.json.ParseOptions(explicit_schema=_PLAIN, unexpected_field_behavior="ignore")


class _Rows(msgspec.Struct):
    results: list[msgspec.Raw]


_decode_rows = msgspec.json.Decoder(_Rows).decode


class Findings(msgspec.Struct, frozen=True):
    report: ScoreReport
    went_back: int
    """Averages whose version was lower than in an answer that had come before the request."""
    revised: int
    """Averages that were read under more than one version."""
    on_time: int = 0
    """Sensors' averages of which some reading was sent as the window closed."""
    unheard: int = 0
    """Those of them that were first read with no reading in."""
    unknown: dict[str, int] = {}
    """Sensors' averages that were first read as unknown, by the reason given."""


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


def _count_unknown(table: pa.Table) -> dict[str, int]:
    chosen = pc.and_(pc.equal(table["status"], "unknown"), pc.equal(table["stat"], "avg"))
    counted = pc.value_counts(table["reason"].filter(chosen).cast(pa.string()))
    return {each["values"]: each["counts"] for each in counted.to_pylist()}


def tabulate(folder: str) -> None:
    """Writes the distinct rows of a crowd's JSON answers beside them, so that no cell parses them again."""
    crowd, rows = Path(folder), dict[bytes, None]()
    for read in load_reads(crowd):
        if not _is_arrow(read):
            rows.update(dict.fromkeys(map(bytes, _decode_rows(load_body(crowd, read)).results)))
    table = (
        pyarrow.json.read_json(io.BytesIO(b"\n".join(rows)), None, _JSON) if rows else _PLAIN.empty_table()
    )
    with pa.ipc.new_stream(str(crowd / ROWS), _PLAIN) as writer:
        writer.write_table(table.combine_chunks())


def _is_arrow(read: Read) -> bool:
    return "format=arrow" in read.path


def _tables(crowd: Path) -> Iterator[pa.Table]:
    yield pa.ipc.open_stream(pa.memory_map(str(crowd / ROWS))).read_all()
    for read in filter(_is_arrow, load_reads(crowd)):
        yield pa.ipc.open_stream(load_body(crowd, read)).read_all()


def score_cell(site_path: str, story: Story, folder: str, cell_id: str) -> None:
    """Scores one cell's recorded answers. Call `tabulate` for each crowd first."""
    site, records = Site.open(site_path), Path(folder)
    layout = site.layout(cell_id, None)
    city = layout.city.take(np.arange(layout.owned))
    scene = Scene(story, city, story.start_s, story.end_s)
    scorer = Scorer(scene, story.timing, windows=story.measured)
    versions, counts, unknown = Versions(), dict[int, tuple[int, int]](), Counter[str]()
    for read in load_reads(records / cell_id):
        table = pa.ipc.open_stream(load_body(records / cell_id, read)).read_all()
        versions.note(read, table)
        if read.whole and read.windows[0] not in counts:
            counts[read.windows[0]] = _count_unheard(scene, read.windows[0], table)
            unknown.update(_count_unknown(table))
        scorer.collect(table)
    own = pa.array(list(city.sensor_ids) + city.district_ids)
    for path in records.glob("crowd*/"):
        for table in _tables(path):
            if len(site.plans[0].cells) > 1:
                table = table.filter(pc.is_in(table["id"], own))
            scorer.collect(table)
    on_time, unheard = (sum(each[place] for each in counts.values()) for place in range(2))
    findings = Findings(
        scorer.check_all(), versions.went_back, versions.revised(), on_time, unheard, dict(unknown)
    )
    (records / f"{cell_id}.{FINDINGS}").write_bytes(msgspec.json.encode(findings))
