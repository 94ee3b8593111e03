"""Checks the answers that clients got about one cell, with the scorer that `vicinal score` uses."""

from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.core.arrays import Ints
from vicinal.live.answers import ANSWERS, Answer, read_answers
from vicinal.live.scenario import Scene, Story
from vicinal.replay.scorer import Scorer
from vicinal.replay.verdict import Report
from vicinal.site.site import Site

FINDINGS = "findings.json"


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
        self._seen: dict[str, list[tuple[float, Ints]]] = defaultdict(list)

    def note(self, answer: Answer, table: pa.Table) -> None:
        versions = table["version"].filter(pc.equal(table["stat"], "avg")).to_numpy().astype(np.uint16)
        for read_s, earlier in self._seen[answer.key]:
            if read_s < answer.asked_s and len(earlier) == len(versions):
                self.went_back += int((versions < earlier).sum())
        self._seen[answer.key].append((answer.read_s, versions))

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


def score_cell(site_path: str, story: Story, folder: str, cell_id: str) -> None:
    site, records = Site.open(site_path), Path(folder)
    layout = site.layout(cell_id)
    city = layout.city.take(np.arange(layout.owned))
    scene = Scene(story, city, story.start_s, story.end_s)
    scorer = Scorer(scene, story.timing, windows=story.measured)
    versions, counts = Versions(), dict[str, tuple[int, int]]()
    for answer in read_answers(records / f"{cell_id}.{ANSWERS}"):
        table = answer.table()
        versions.note(answer, table)
        window, scope = answer.key.split()[-2:]
        if scope == "sensor" and window not in counts:
            counts[window] = _count_unheard(scene, int(window), table)
        scorer.collect(table)
    own = pa.array(city.sensor_ids + city.district_ids)
    for path in records.glob(f"crowd*.{ANSWERS}"):
        for answer in read_answers(path):
            table = answer.table()
            if len(site.plans[0].cells) > 1:
                table = table.filter(pc.is_in(table["id"], own))
            scorer.collect(table)
    on_time, unheard = (sum(each[place] for each in counts.values()) for place in range(2))
    findings = Findings(scorer.check_all(), versions.went_back, versions.revised(), on_time, unheard)
    (records / f"{cell_id}.{FINDINGS}").write_bytes(msgspec.json.encode(findings))
