"""The record that a faultless central tier would leave, for tests to spoil."""

from dataclasses import dataclass, field, replace
from datetime import UTC, datetime

import msgspec
import numpy as np

from vicinal.core.quantities.kinds import Kind, Kinds
from vicinal.core.reports.report import Outcome
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.live.scenario import Story
from vicinal.synth.city import make_city
from vicinal.testing.chaos.checkers.checker import History, check
from vicinal.testing.chaos.checkers.verdict import Promise
from vicinal.testing.chaos.history import Fault, Received, Rule, Sent, Watch
from vicinal.testing.readers.log import Ask, Read

NODES = ("n1", "n2", "n3")
TIMING = Timing()
START_S = 1_800_000_000
WINDOWS = 12
FIRST = TIMING.window_at(START_S)
CITY = make_city(4, 0)
LATE = 1
"""This gateway's reports come four seconds after each close."""
FINAL_S = START_S + 10 * WINDOWS + 20


def stamp(time_s):
    return datetime.fromtimestamp(time_s, UTC).isoformat()


def truth(window):
    return np.random.default_rng(window).uniform(10, 60, (len(CITY), TIMING.readings)).astype(np.float32)


def row(scope, name, kind, start_s, end_s, mean, observed, version):
    slack = 0 if observed == 1 else 1.5
    return {
        "window_start": stamp(start_s),
        "window_end": stamp(end_s),
        "scope": scope,
        "id": name,
        "kind": Kind(kind).label,
        "stat": "avg",
        "status": "exact" if observed == 1 else "partial",
        "mean": mean + slack / 2,
        "lo": mean - slack,
        "hi": mean + slack,
        "confidence": 0.95,
        "observed": observed,
        "version": version,
        "suspect": False,
    }


def rows(window, revised, sensors=False):
    means, late, found = truth(window).mean(axis=1, dtype=float), CITY.gateway == LATE, []
    groups = [("sensor", name, [n]) for n, name in enumerate(CITY.sensor_ids)] if sensors else []
    for district, name in enumerate(CITY.district_ids):
        groups += [
            ("district", name, np.flatnonzero((CITY.district == district) & (CITY.kind == k))) for k in Kind
        ]
    for scope, name, members in groups:
        if len(members):
            missing = float(late[members].mean())
            facts = (1.0, 1 + (missing > 0)) if revised else (1 - missing, 1)
            span = TIMING.start_s(window), TIMING.close_s(window)
            found.append(row(scope, name, CITY.kind[members[0]], *span, float(means[members].mean()), *facts))
    return found


def alerts(as_of_s, open_ids=(), closed_ids=(), next_s=None, unavailable=()):
    """Each alert closes 30 s into the story."""

    def alert(name, closed):
        return {"type": "alert", "id": name, "rule": "loud", "district": "d", "opened": stamp(START_S)} | {
            "closed": stamp(START_S + 30) if closed else None
        }

    lists = {"open": [alert(n, False) for n in open_ids], "past": [alert(n, True) for n in closed_ids]}
    return {"as_of": stamp(as_of_s), "unavailable": unavailable, "next": next_s and stamp(next_s), **lists}


@dataclass
class Answer:
    ask: Ask
    node: str
    asked_s: float
    body: dict
    window: int | None = None
    status: int = 200
    took_s: float = 0.01
    path: str = "/path"
    district: str = ""
    degraded: bool = False


@dataclass
class Record:
    answers: list[Answer] = field(default_factory=list)
    sent: list[Sent] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    received: list[Received] = field(default_factory=list)
    rules: list[Rule] = field(default_factory=lambda: [Rule("loud", 60, 20)])

    def measure_noise(self, levels):
        """The first district's level in each window from the first. The rule `loud` is at 60 dB for 20 s."""
        for window, level in enumerate(levels, FIRST):
            span = TIMING.start_s(window), TIMING.close_s(window)
            result = row("district", CITY.district_ids[0], Kind.NOISE, *span, level, 0.5, 1) | {"stat": "leq"}
            self.find(Ask.WATCH, window)[0].body["results"].append(result)

    def revise_noise(self, levels):
        """The same in the end."""
        for window, level in enumerate(levels, FIRST):
            span = TIMING.start_s(window), TIMING.close_s(window)
            result = row("district", CITY.district_ids[0], Kind.NOISE, *span, level, 0.6, 2) | {"stat": "leq"}
            self.add(Ask.WINDOW, "n1", FINAL_S + 5, [result], window)

    def tell(self, event, close_s, after_s=1.0, name="a", rule="loud", key=None, restated=False, **more):
        alert = {"id": name, "rule": rule, "district": CITY.district_ids[0], **more}
        message = {"key": key or f"{name}.{event}", "event": event, "time": stamp(close_s), "alert": alert}
        message["restated"] = restated
        self.received.append(Received(close_s + after_s, msgspec.json.encode(message).decode()))

    def correct(self, now, start_s, end_s, got_s):
        period = {"start": stamp(start_s), "end": stamp(end_s), "now": now}
        correction = {"rule": "loud", "district": CITY.district_ids[0], **period}
        message = {"key": str(got_s), "event": "correction", "time": stamp(got_s), "correction": correction}
        self.received.append(Received(got_s, msgspec.json.encode(message).decode()))

    def post(self, severity, start_s, got_s, end_s=START_S + 86_400):
        """To Alertmanager."""
        labels = {"alertname": "loud", "district": CITY.district_ids[0], "severity": severity}
        post = {"labels": labels, "startsAt": stamp(start_s), "endsAt": stamp(end_s)}
        self.received.append(Received(got_s, msgspec.json.encode([post]).decode(), alertmanager=True))

    def add(self, ask, node, asked_s, results, window=None, **more):
        self.answers.append(Answer(ask, node, asked_s, {"results": results}, window, **more))

    def find(self, ask, window):
        return [answer for answer in self.answers if (answer.ask, answer.window) == (ask, window)]

    def silence(self, from_s, to_s, nodes=NODES):
        """These nodes refuse what they are asked in that time. The feed delivers afterwards."""
        for place, answer in enumerate(self.answers):
            if answer.node in nodes and from_s <= answer.asked_s < to_s:
                self.answers[place] = replace(answer, status=503, body={})
                if answer.ask is Ask.FEED and answer.body["revised"]:
                    self.answers.append(replace(answer, asked_s=to_s))

    def verdict(self, late=(), **facts):
        answers = sorted(self.answers, key=lambda answer: answer.asked_s + answer.took_s)
        reads = [
            Read(
                each.ask,
                each.node,
                each.path,
                each.asked_s,
                each.asked_s + each.took_s,
                each.status,
                (0, 0) if each.window is None or each.ask is Ask.FEED else (each.window, each.window + 1),
                each.ask is Ask.FINAL,
                (place, 0),
                each.district,
                each.degraded,
            )
            for place, each in enumerate(answers)
        ]

        def body(read):
            return msgspec.json.encode(answers[read.body[0]].body)

        story = Story(0, TIMING, WINDOWS, history=0, lead_in=0, late=late, start_s=START_S)
        facts = {"rules": self.rules, "watch": Watch(0, 0, FINAL_S + 60), **facts}
        facts["received"] = self.received
        return check(History(CITY, story, NODES, truth, self.sent, reads, body, self.faults, **facts))


def faultless():
    record = Record(faults=[Fault("kill", START_S + 25, START_S + 26, ("n1",), recovered_s=START_S + 27)])
    closers = [Aggregator(CITY.roster(gateway), TIMING, Kinds()) for gateway in range(len(CITY.gateway_ids))]
    for window in range(FIRST, FIRST + WINDOWS):
        close_s = TIMING.close_s(window)
        for gateway, closer in enumerate(closers):
            report, settled_s = closer.close(window, truth(window)[CITY.members[gateway]]), close_s + 0.1
            settled_s += 4 * (gateway == LATE)
            record.sent.append(
                Sent(CITY.gateway_ids[gateway], window, report, Outcome.STORED, settled_s, True)
            )
        for turn, node in enumerate(NODES):
            record.add(Ask.WATCH, node, close_s + 0.5 + turn / 10, rows(window, False), window)
            record.add(Ask.NEWEST, node, close_s + 6 + turn / 10, rows(window, True))
            record.add(Ask.FINAL, node, FINAL_S + turn, rows(window, True, sensors=True), window)
        for after_s, revised in ((0.6, False), (5, True)):
            body = {"results": rows(window, revised), "revised": revised}
            record.answers.append(Answer(Ask.FEED, "n2", close_s + after_s, body, window))
    record.answers.append(Answer(Ask.ALERTS, "n1", START_S + 21, alerts(START_S + 20, open_ids=["a"])))
    record.answers.append(Answer(Ask.ALERTS, "n2", START_S + 41, alerts(START_S + 40, closed_ids=["a"])))
    for node in NODES:
        record.answers.append(Answer(Ask.ALERTS, node, FINAL_S + 3, alerts(FINAL_S, closed_ids=["a"])))
    return record


def broken(record, **facts):
    return {Promise(each.promise) for each in record.verdict(**facts).broken}


def loud_spell(record, **delays_s):
    """Over from the third window to the sixth. Each event comes after its delay, or never if that is None."""
    record.measure_noise([50, 50, 70, 70, 70, 70, 50, 50])
    for event, at_s in (("warned", 30), ("opened", 40), ("cleared", 70)):
        if (after_s := delays_s.get(event, 1.0)) is not None:
            record.tell(event, START_S + at_s, after_s)


def never_warns(record):
    loud_spell(record, warned=None)


def never_alerts(record):
    loud_spell(record, opened=None)


def sends_an_old_all_clear(record):
    record.measure_noise([50] + [70] * 11)
    record.tell("warned", START_S + 20)
    record.tell("opened", START_S + 30)
    record.tell("cleared", START_S + 10, 77, name="earlier")


def never_corrects_a_spell(record):
    record.measure_noise([50] * 8)
    record.revise_noise([50, 50, 70, 70, 70, 50])


def never_clears(record):
    record.measure_noise([70, 70] + [50] * 10)
    record.tell("warned", START_S + 10)
    record.tell("opened", START_S + 20)
