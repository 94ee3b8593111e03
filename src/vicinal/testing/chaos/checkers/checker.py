"""Judges a record against the promises. It needs only files, so it can be run again, or elsewhere."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import chain, pairwise
from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.core.errors import InputError
from vicinal.core.reports.report import Outcome, decode_report
from vicinal.core.sensors.city import City
from vicinal.live import warm
from vicinal.live.scenario import Story
from vicinal.recording.periods import Outage
from vicinal.site import paths
from vicinal.site.site import Site
from vicinal.testing.chaos import history as record
from vicinal.testing.chaos import liars, partners
from vicinal.testing.chaos.checkers import reads as check_reads
from vicinal.testing.chaos.checkers.alerts import alerts_tell_one_story
from vicinal.testing.chaos.checkers.deliveries import Bound, alerts_reach_the_receivers, corrections_take_s
from vicinal.testing.chaos.checkers.diagnoses import causes_are_named, narrow_links_serve
from vicinal.testing.chaos.checkers.estimates import bounds_hold, live_sensors_are_heard, prompt_gateways
from vicinal.testing.chaos.checkers.floors import Floors
from vicinal.testing.chaos.checkers.heat import HeatPlan
from vicinal.testing.chaos.checkers.means import expect_means
from vicinal.testing.chaos.checkers.microphones import Microphones, room_db
from vicinal.testing.chaos.checkers.observations import EXACT, KINDS, LEQ, ROW, UNKNOWN, Rows, Things
from vicinal.testing.chaos.checkers.pages import no_alert_vanishes
from vicinal.testing.chaos.checkers.parts import Held, parts_of
from vicinal.testing.chaos.checkers.planned import restarts_go_unnoticed
from vicinal.testing.chaos.checkers.points import check_points, is_unknown_route
from vicinal.testing.chaos.checkers.results import Backfill, RowChecks
from vicinal.testing.chaos.checkers.times import Times
from vicinal.testing.chaos.checkers.truth import Expected, corrected_again, expect
from vicinal.testing.chaos.checkers.verdict import Broken, Findings, Promise, Verdict
from vicinal.testing.chaos.city import late_outages, spare_sensors
from vicinal.testing.chaos.history import Fault, Received, Rule, Sent, Watch
from vicinal.testing.readers.log import Ask, Read, load_body, load_reads

ABSORB_S = 5.0
"""A report that was acknowledged less than this before the last reads began need not show in them."""
EARLY_S = 4.0
"""The clocks' allowance: a window may be served this long before its close."""
NEEDED = ("acknowledged reports", "exact rows", "revisions", "reads of the newest", "deadlines")
EXACT_MEANS = "exact hours from means"
ALERT_ASKS = (Ask.ALERTS, Ask.OLDER_ALERTS, Ask.ALERTS_AGAIN)


@dataclass(frozen=True)
class History:
    city: City
    story: Story
    nodes: Sequence[str]
    truth: Callable[[int], Floats]
    """A window's readings: (sensors, readings)."""
    sent: Sequence[Sent]
    reads: Sequence[Read]
    """In the order in which they ended."""
    body: Callable[[Read], bytes]
    faults: Sequence[Fault]
    watch: Watch = field(default_factory=lambda: Watch(0.0))
    ended: Sequence[str] = ()
    """Processes that ended by themselves and stayed dead."""
    older: bool = False
    """Whether the nodes also hold windows from before the story, whose truth is not known."""
    parts: Mapping[str, int] | None = None
    """`parts_of` the site. By default it is all one."""
    joined_s: Mapping[str, float] = field(default_factory=dict)
    starts: Sequence[tuple[str, float, int]] = ()
    """See `history.load_starts`."""
    rules: Sequence[Rule] = ()
    received: Sequence[Received] = ()
    alertmanagers: Sequence[str] = ()
    spares: Sequence[str] = ()
    """The sensors that edits may have retired."""
    additions_s: Sequence[float] = ()
    """The times from which edits brought them back."""
    spares_due: Callable[[int], bool] = lambda _: False
    """Whether the list that is due in a window has them. A late edit may have missed that window."""
    outages: Sequence[Outage] = ()
    """Those that the story has, whatever the faults."""
    posts: Sequence[partners.Post] = ()
    backfill: Backfill | None = None
    warmed: bool = False
    """Whether the story's history is known to have been written whole."""

    @property
    def final_s(self) -> float:
        """When the last reads began."""
        return min((read.asked_s for read in self.reads if read.ask is Ask.FINAL), default=math.inf)


def judge(site_path: Path, folders: Sequence[Path], faults: Path, ended: Sequence[str] = ()) -> Verdict:
    return check(load(site_path, folders, faults, ended))


def load(site_path: Path, folders: Sequence[Path], faults: Path, ended: Sequence[str] = ()) -> History:
    """One of the folders has the readers' record. Between them they have what every gateway sent."""
    finished = [folder for folder in folders if (folder / record.WATCH).exists()]
    if len(finished) != 1:
        raise InputError(f"exactly one folder must hold a finished record of reads, and {len(finished)} do")
    site, folder = Site.open(site_path), finished[0]
    city, story = site.plans[0].city, Story.load(folder)
    alert_file = record.load_alert_file(site_path)
    fewer = (each for each in site.configurations if len(each.city) < len(city))
    retired_s = [story.timing.start_s(each.first_window) for each in fewer]
    history = History(
        city,
        story,
        [node.name for node in site.settings.nodes],
        liars.LyingScene(story, city, 0, 0, liars.load(site_path)).truth,
        record.load_sent(folders),
        load_reads(folder),
        partial(load_body, folder),
        record.load_faults(faults),
        msgspec.json.decode((folder / record.WATCH).read_bytes(), type=Watch),
        ended,
        parts=parts_of(site),
        joined_s=record.load_joined(folder),
        starts=record.load_starts(folder),
        rules=alert_file.rules,
        alertmanagers=alert_file.alertmanagers,
        received=record.load_received(folder),
        spares=spare_sensors(story, city),
        additions_s=[
            story.timing.start_s(new.first_window)
            for old, new in pairwise(site.configurations)
            if len(new.city) > len(old.city)
        ],
        spares_due=lambda window: len(site.due(window).city) == len(city),
        outages=late_outages(story, city),
        posts=partners.load_posts(folders),
        backfill=Backfill(story.at_s(-story.lead_in - story.history), min(retired_s), story.timing.window_s)
        if story.mixed and retired_s
        else None,
        warmed=_warmed(site) == {story.history},
    )
    if silent := set(city.gateway_ids) - set(story.dark) - {each.gateway for each in history.sent}:
        raise InputError(f"the record lacks what {len(silent)} gateways sent, such as {min(silent)}")
    return history


def _warmed(site: Site) -> set[int]:
    """How many windows of history the cells were given. Zero if no disk here says."""
    cells = site.plans[0].cells
    records = ([warm.record(paths.node_data(site.path, n), cell.id) for n in cell.replicas] for cell in cells)
    return {max((int(path.read_text()) for path in own if path.exists()), default=0) for own in records}


def check(history: History) -> Verdict:
    history = replace(
        history, reads=[read for read in history.reads if not is_unknown_route(read, history.starts)]
    )
    findings, story, reads, faults = Findings(), history.story, history.reads, history.faults
    findings.evidence["reads"] = sum(read.status == 200 for read in reads)
    parts = history.parts or dict.fromkeys(history.city.district_ids, 0)
    results = _Results(history, parts, findings)
    held = results.check()
    check_reads.statuses_are_documented(reads, findings)
    restarts_go_unnoticed(reads, history.received, faults, findings)
    causes_are_named(faults, findings)
    narrow_links_serve(faults, history.reads, findings)
    of_points = check_points(reads, history.body, history.starts, parts, story.timing, EARLY_S, findings)
    check_reads.newest_never_goes_back(reads, {**held, **of_points}, parts, findings)
    check_reads.lone_nodes_refuse(reads, faults, findings)
    check_reads.live_nodes_serve(reads, faults, findings)
    check_reads.acknowledgements_need_a_majority(history.sent, faults, story.timing, findings)
    _check_alerts(history, findings)
    nodes = {node: history.joined_s.get(node, -math.inf) for node in history.nodes}
    times = Times(story, nodes, reads, held, len(set(parts.values())), faults)
    times.check(findings)
    times.check_degraded(reads, findings)
    times.check_deliveries(history.sent, history.outages, findings)
    live_sensors_are_heard(results.missed, times, findings)
    coverage = bounds_hold(findings)
    settled_s = max((each.settled_s for each in history.sent if each.window in story.measured), default=0)
    corrected = history.watch.listened_s >= settled_s + corrections_take_s(story.timing)
    first, final, clearing = results.levels, results.final_levels, results.clearing_levels
    rolling = [rule for rule in history.rules if not rule.time_zone]
    webhook = alerts_reach_the_receivers(
        rolling, first, final, history.received, times, findings, clearing, corrected
    )
    plan = HeatPlan([rule for rule in history.rules if rule.time_zone], results.heat_index, times, findings)
    plan.check_answers(history.body(read) for read in reads if read.ask is Ask.ALERTS and read.status == 200)
    live = story.timing.window_at(story.live_s)
    plan.check_messages(
        webhook, results.humidex, range(live - (story.history if history.warmed else 0), live)
    )
    if history.alertmanagers and not any(each.alertmanager for each in history.received):
        findings.broke(Promise.TOLD, "nothing was posted to Alertmanager")
    for ending in history.ended:
        findings.broke(Promise.RECOVERS, ending)
    needed = NEEDED + ((EXACT_MEANS,) if story.mixed else ())
    findings.doubts += (f"the record has no {name}" for name in needed if not findings.evidence[name])
    if not faults:
        findings.doubts.append("no fault struck")
    waits_s = [kind.wait_max_s for kind in times.kinds.values() if kind.wait_max_s is not None]
    return Verdict(
        verdict="fail" if findings.counts else "inconclusive" if findings.doubts else "pass",
        faults=len(faults),
        violations=findings.counts.total(),
        wait_max_s=max(waits_s, default=None),
        gateways=len(history.city.gateway_ids),
        windows=story.windows,
        window_s=story.timing.window_s,
        seed=story.seed,
        stall_s_max=round(history.watch.stall_s_max, 3),
        sync_s_max=round(history.watch.sync_s_max, 3),
        alert_delay_max_s=round(max(findings.alert_delays_s), 3) if findings.alert_delays_s else None,
        coverage=coverage,
        broken=[Broken(name, count, findings.examples[name]) for name, count in findings.counts.items()],
        doubts=findings.doubts,
        kinds=dict(times.kinds),
        evidence=dict(findings.evidence),
    )


def _check_alerts(history: History, findings: Findings) -> None:
    reads = sorted(
        (r for r in history.reads if r.ask in ALERT_ASKS and r.status == 200), key=lambda r: r.asked_s
    )
    firsts = (read for read in reads if read.ask is not Ask.OLDER_ALERTS and "&to=" not in read.path)
    alerts_tell_one_story(((read, history.body(read)) for read in firsts), findings)
    no_alert_vanishes(
        ((read, history.body(read)) for read in reads), history.nodes, history.final_s, findings
    )


class _Results:
    """Goes through the windows in turn, so that only one window's large answers are in memory."""

    def __init__(self, history: History, parts: Mapping[str, int], findings: Findings) -> None:
        self._history, self._findings, self._timing = history, findings, history.story.timing
        self._things = Things(history.city, history.spares, any(rule.time_zone for rule in history.rules))
        self._floors = Floors(history.faults, history.reads, self._timing.window_s)
        self._checks = RowChecks(
            self._things, history.reads, findings, history.additions_s, history.backfill, self._floors
        )
        of_districts = np.array([parts[district] for district in history.city.district_ids])
        self._part = np.concatenate([of_districts[history.city.district], of_districts.repeat(KINDS)])
        self._held: dict[int, dict[int, set[int]]] = {}
        self._parsed: dict[tuple[int, int], Rows] = {}
        self._settled_s = history.final_s - ABSORB_S
        self._microphones = Microphones(history.city, self._timing)
        self._posted_s = np.zeros(len(history.city.gateway_ids))
        """When each gateway first posted a report of the window that is being checked."""
        self._done_s = np.array([read.done_s for read in history.reads])
        self.levels: dict[str, dict[int, Bound]] = defaultdict(dict)
        self.clearing_levels: dict[str, dict[int, Bound]] = defaultdict(dict)
        self.final_levels: dict[str, dict[int, Bound]] = defaultdict(dict)
        self.heat_index: dict[str, dict[int, float]] = defaultdict(dict)
        self.humidex: dict[str, dict[int, Bound]] = defaultdict(dict)
        """The first is the truth, and the second as first published."""
        self._last = np.array(
            [r.ask is Ask.WINDOW and r.asked_s >= self._settled_s + ABSORB_S for r in history.reads], bool
        )
        self.missed: dict[int, tuple[int, int]] = {}

    def check(self) -> Held:
        story, timing = self._history.story, self._timing
        small, large = self._gather()
        single = small["end_s"] - small["start_s"] == timing.window_s
        spans, small = small[~single], small[single]
        small = small[np.argsort(small["start_s"], kind="stable")]
        sent = defaultdict(list)
        for each in self._history.sent:
            sent[each.window].append(each)
        live = timing.window_at(story.live_s)
        first, end = live - story.history, story.measured.stop
        end = max(end, timing.window_at(small["start_s"].max(initial=0)) + 1)
        watched, columns = np.unique(spans["thing"], return_inverse=True)
        sums = np.zeros((end - first + 1, len(Expected._fields), len(watched)))
        self._checks.among_themselves(small[small["start_s"] < timing.start_s(first)])
        for window in range(first, end):
            self._parsed.clear()
            wholes = [self._rows(place) for place in large[window]]
            self._microphones.note(window, truth := self._history.truth(window))
            self._posted_s[:] = np.inf if window >= live else 0
            for each in sorted(sent[window], key=lambda each: -(each.posted_s or 0)):
                self._posted_s[self._history.city.gateway_index[each.gateway]] = each.posted_s or 0
            listed = self._listed(wholes)
            if self._lacks_a_late_edit(window, listed):
                sent[window] = [self._as_it_counts(each, listed) for each in sent[window]]
            expected = expect(
                self._things,
                truth,
                sent[window] if window >= live else None,
                self._counts,
                listed,
                timing.window_s,
            )
            sums[window - first + 1] = sums[window - first] + np.array(expected)[:, watched]
            at = np.searchsorted(small["start_s"], [timing.start_s(window), timing.close_s(window)])
            self._check_window(window, [small[at[0] : at[1]], *wholes], expected, sent[window])
            self._count_missed(window, wholes, sent[window], sent[window - 1])
        self._check_spans(spans, columns, sums, first)
        self._check_deliveries(chain.from_iterable(sent.values()))
        return self._held

    def _listed(self, wholes: list[Rows]) -> Bools:
        """The sensors on the list that each cell published the window under. Every answer is held to it."""
        spare = self._things.spare
        if not wholes:
            return np.ones(len(spare), bool)
        parts, served = self._part[: len(spare)], np.isin(np.arange(len(spare)), wholes[0]["thing"])
        listed = ~spare | np.isin(parts, parts[spare & served])
        self._findings.evidence["windows under an edited list"] += not listed.all()
        return np.asarray(listed)

    def _lacks_a_late_edit(self, window: int, listed: Bools) -> bool:
        """Whether it lacks sensors that are due. It may only if it began before `apply` had succeeded."""
        if listed.all() or not self._history.spares_due(window):
            return False
        start_s = self._timing.start_s(window)
        if any(
            fault.confirmed_s and (fault.began_s or fault.start_s) <= start_s <= fault.confirmed_s
            for fault in self._history.faults
        ):
            return True
        if window in self._history.story.measured:
            self._findings.broke(Promise.WELL_FORMED, f"{start_s} lacks sensors that a confirmed edit added")
        return False

    def _as_it_counts(self, sent: Sent, listed: Bools) -> Sent:
        """A report with readings that a late edit left no row for is refused, but its others must count."""
        if sent.outcome is not Outcome.REFUSED:
            return sent
        city = self._history.city
        members = city.members[city.gateway_index[sent.gateway]]
        heard = np.frombuffer(decode_report(sent.report).counts, "<u2")
        if len(heard) != len(members) or not heard[~listed[members]].any():
            return sent
        self._findings.evidence["reports refused for a late edit"] += 1
        return msgspec.structs.replace(sent, outcome=Outcome.STORED)

    def _count_missed(
        self, window: int, wholes: list[Rows], sent: Sequence[Sent], before: Sequence[Sent]
    ) -> None:
        """Counts prompt gateways' sensors that were first estimated, which their second version shows."""
        city, names = self._history.city, prompt_gateways(sent, before, self._timing.close_s(window))
        if wholes and names:
            prompt = np.flatnonzero(np.isin(city.gateway, [city.gateway_index[name] for name in names]))
            revised = wholes[-1]["thing"][wholes[-1]["version"] > 1]
            self.missed[window] = int(np.isin(prompt, revised).sum()), len(prompt)

    def _note_levels(self, window: int, rows: Rows) -> None:
        """Alerts go by the screened value, which differs from that served where a sensor is suspect."""
        city = self._history.city
        rows = rows[(rows["thing"] >= len(city)) & (rows["stat"] == LEQ) & (rows["status"] != UNKNOWN)]
        rows = rows[~rows["suspect"]]
        first, confidence = rows["version"] == 1, rows["confidence"].round(3)
        for levels, chosen in (
            (self.levels, rows[first & (confidence == 0.95)]),
            (self.clearing_levels, rows[first & (confidence == 0.99)]),
            (self.final_levels, rows[self._last[rows["read"]] & (confidence == 0.95)]),
        ):
            for row in chosen[np.unique(chosen["thing"], return_index=True)[1]]:
                district = (row["thing"] - len(city)) // KINDS
                same = rows[(rows["thing"] == row["thing"]) & (rows["version"] == row["version"])]
                unheard = np.flatnonzero(self._posted_s > self._done_s[same["read"]].min()).tolist()
                room = room_db(self._microphones.share(district, unheard), row["observed"])
                lo, mean, hi = (float(row[name]) for name in ("lo", "mean", "hi"))
                levels[city.district_ids[district]][window] = Bound(lo, mean, hi, room)

    def _note_heat(self, window: int, rows: Rows, expected: Expected) -> None:
        city, derived = self._history.city, self._things.derived
        for thing in derived["heat_index"].tolist():
            district = city.district_ids[(thing - len(city)) // KINDS]
            self.heat_index[district][window] = expected.total[thing] / expected.readings[thing]
        rows = rows[
            np.isin(rows["thing"], derived["humidex"]) & (rows["status"] != UNKNOWN) & ~rows["suspect"]
        ]
        for row in rows[(rows["version"] == 1) & (rows["confidence"].round(3) == 0.95)]:
            district = city.district_ids[(row["thing"] - len(city)) // KINDS]
            self.humidex[district][window] = Bound(*(float(row[name]) for name in ("lo", "mean", "hi")))

    def _gather(self) -> tuple[Rows, dict[int, list[int]]]:
        """The rows of the small answers, and the places of each window's large ones."""
        small, large = [np.empty(0, ROW)], defaultdict(list)
        for place, read in enumerate(self._history.reads):
            if read.status == 200 and read.whole:
                large[read.windows[0]].append(place)
            elif read.status == 200 and read.ask not in (*ALERT_ASKS, Ask.POINT):
                small.append(self._rows(place))
        return np.concatenate(small), large

    def _rows(self, place: int) -> Rows:
        read = self._history.reads[place]
        if read.body not in self._parsed:
            try:
                self._parsed[read.body] = self._things.parse(self._history.body(read))
            except ValueError as error:
                self._findings.broke(Promise.WELL_FORMED, f"{read}: {error}")
                return np.empty(0, ROW)
        rows = self._parsed[read.body].copy()
        rows["read"] = place
        self._floors.take_off(rows, place)
        if read.ask not in (Ask.SPAN, Ask.FINAL_SPAN):
            if (early := rows["end_s"] > read.done_s + EARLY_S).any():
                self._findings.broke(Promise.CLOSED, f"{self._things.describe(rows[early][0])} from {read}")
                rows = rows[~early]
            parts, windows = self._part[rows["thing"]], rows["start_s"] // self._timing.window_s
            self._held[place] = {
                part: set(np.unique(windows[parts == part]).tolist()) for part in np.unique(parts).tolist()
            }
        return rows

    def _counts(self, sent: Sent) -> bool:
        return sent.settled_s < self._settled_s

    def _check_window(
        self, window: int, answers: list[Rows], expected: Expected, sent: Sequence[Sent]
    ) -> None:
        rows, reads = np.concatenate(answers), self._history.reads
        self._checks.among_themselves(rows, corrected_again(self._things, sent))
        known = rows if len(answers) > 1 else rows[~self._things.edited[rows["thing"]]]
        self._checks.against(known, Expected(*(column[known["thing"]] for column in expected)))
        self._note_heat(window, rows, expected)
        if window not in self._history.story.measured:
            return
        self._note_levels(window, rows)
        self._checks.count_bounds(known, expected)
        self._checks.feed_is_complete(rows)
        everything, lacking = np.flatnonzero(expected.readings), set(self._history.nodes)
        for answer in filter(len, answers[1:]):
            read = reads[answer["read"][0]]
            if not np.array_equal(np.sort(answer["thing"]), everything):
                self._findings.broke(Promise.WELL_FORMED, f"{read} lacks or repeats some results")
            elif read.ask is Ask.FINAL:
                lacking.discard(read.node)
        if lacking:
            what = f"in the end, {', '.join(sorted(lacking))} did not serve {self._timing.start_s(window)}"
            self._findings.broke(Promise.FILLED, what)

    def _check_spans(self, spans: Rows, columns: Rows, sums: Floats, first: int) -> None:
        """`sums` is (windows + 1, fields of `Expected`, things): running totals from window `first`."""
        window_s = self._timing.window_s
        begin, end = (
            np.clip(spans[name] // window_s - first, 0, len(sums) - 1) for name in ("start_s", "end_s")
        )
        expected = Expected(*(sums[end, :, columns] - sums[begin, :, columns]).T)
        readings = sums[1, 0, columns] * ((spans["end_s"] - spans["start_s"]) // window_s)
        self._checks.among_themselves(spans)
        known = (spans["start_s"] >= self._timing.start_s(first)) | (not self._history.older)
        known &= ~self._things.edited[spans["thing"]] & ~(
            of_means := self._things.gives_means[spans["thing"]]
        )
        if len(rows := spans[of_means]):
            history = self._history
            self._checks.against(
                rows, expect_means(rows, history.reads, history.posts, history.city, self._timing)
            )
            self._findings.evidence[EXACT_MEANS] = int((rows["status"] == EXACT).sum())
        self._checks.against(spans[known], Expected(*(column[known] for column in (readings, *expected[1:]))))
        self._findings.evidence["hours and days"] = len(spans)

    def _check_deliveries(self, sent: Iterable[Sent]) -> None:
        story, unchecked = self._history.story, 0
        for each in sent:
            if each.window not in story.measured:
                continue
            if each.outcome is Outcome.STORED:
                self._findings.evidence["acknowledged reports"] += self._counts(each)
                unchecked += not self._counts(each)
            elif each.vouched and each.gateway not in story.dark:
                what = f"{each.gateway}'s report of {self._timing.start_s(each.window)}"
                self._findings.broke(Promise.DELIVERED, f"{what} ended as {each.outcome.value!r}")
        if unchecked:
            self._findings.doubts.append(f"{unchecked} reports were acknowledged too late to be checked")
