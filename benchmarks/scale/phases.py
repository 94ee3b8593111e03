"""Shows where a live run's time went, from each window's close until it was read. For Linux.

`sample` runs on each machine beside its role. `table` joins the samples to the nodes' logs and the
observers' records. Nodes log their phases under `VICINAL_DEBUG=vicinal.replication.scheduling.live`.
"""

import contextlib
import os
import re
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import psutil
import typer

from vicinal.live.scenario import Story
from vicinal.testing.bench.outcome import Records
from vicinal.testing.chaos import roles
from vicinal.testing.readers.observer import PATIENCE_S

app = roles.new_app(__doc__)

TICK_S = 0.1
PHASES = "gathered", "built", "concluded", "chosen", "read"
PARTS = {
    "vicinal": "main",
    "vicinal.node.ingest.frontend": "front ends",
    "vicinal.node.workers.main": "workers",
    "vicinal.node.reader": "reads",
    "vicinal.api.worker_main": "reads",
}
"""A node's processes, by the module that each runs."""
COLUMNS = "main", "front ends", "workers", "reads", "other", "softirq", "steal", "iowait", "idle"
LOGGED = re.compile(r"DEBUG (\w+): window (\d+) of cell (\S+): (gathered .*)")

Samples = dict[str, list[float]]
"""Counters that only rise, by name, with the `time` of each sample."""


class Publication(msgspec.Struct):
    """One cell's window."""

    node: str
    ages_s: dict[str, float]


@app.command()
def sample(out: Path, until: Annotated[float, typer.Option(help="In Unix seconds.")]) -> None:
    """Record how this machine's cores, disk and network are used."""
    rows: list[dict[str, float]] = []
    parts: dict[psutil.Process, str] = {}
    spent_s: dict[psutil.Process, float] = {}
    while (now_s := time.time()) < until:
        if len(rows) % 20 == 0:
            parts |= {each: part for each in psutil.process_iter() if (part := _part_of(each))}
        row = Counter[str](_machine() | {"time": now_s})
        for process, part in parts.items():
            with contextlib.suppress(psutil.Error):
                spent_s[process] = sum(process.cpu_times()[:2])
            row[part] += spent_s.get(process, 0.0)
        rows.append(row)
        time.sleep(TICK_S - time.time() % TICK_S)
    names = set().union(*rows)
    out.write_bytes(msgspec.msgpack.encode({name: [row[name] for row in rows] for name in names}))


def _part_of(process: psutil.Process) -> str | None:
    with contextlib.suppress(psutil.Error):
        program, *words = " ".join(process.cmdline()).split() or [""]
        if "python" in program:
            return next((PARTS[word] for word in words if word in PARTS), None)
    return None


def _machine() -> dict[str, float]:
    cpu, disk, network = psutil.cpu_times(), psutil.disk_io_counters(), psutil.net_io_counters()
    return {
        "cores": len(os.sched_getaffinity(0)),
        "busy": cpu.user + cpu.nice + cpu.system,
        "softirq": cpu.softirq + cpu.irq,
        "steal": cpu.steal,
        "iowait": cpu.iowait,
        "idle": cpu.idle,
        "disk_s": disk.busy_time / 1000,
        "packets": network.packets_sent + network.packets_recv,
    }


@app.command()
def table(
    folder: Annotated[
        Path, typer.Argument(help="Holds NAME.samples, NODE.log and observerN.json, at any depth.")
    ],
    spans: Annotated[list[str], typer.Argument(help="NAME=FIRST:END, in windows from the start.")],
) -> None:
    """Print the phases, the machines' use and the last cells of each span, as Markdown."""
    found = (msgspec.json.decode(path.read_bytes()) for path in folder.rglob("observer*.json"))
    observers = [each for each in found if "records" in each]
    story = msgspec.convert(observers[0]["story"], Story)
    published = _published(folder, [msgspec.convert(each["records"], Records) for each in observers])
    machines = {
        path.stem: msgspec.msgpack.decode(path.read_bytes(), type=Samples)
        for path in folder.rglob("*.samples")
    }
    for span in spans:
        name, first, end = re.split("[=:]", span)
        windows = [window for window in story.measured[int(first) : int(end)] if published[window]]
        print(f"\n**{name}**, {len(windows)} windows\n")
        _print_phases([published[window] for window in windows])
        read_s = {w: _quantiles(published[w].values(), "read")[1] for w in windows}
        closes_s = {w: story.timing.close_s(w) for w in windows}
        _print_use(
            machines,
            {
                "until 90% were read": [(closes_s[w], closes_s[w] + read_s[w]) for w in windows],
                "whole windows": [(closes_s[w], closes_s[w] + story.timing.window_s) for w in windows],
            },
        )
        _print_last({closes_s[w]: published[w] for w in windows}, machines)


def _published(folder: Path, records: Iterable[Records]) -> dict[int, dict[str, Publication]]:
    """By window and cell: the proposal that was chosen first. A backfilled window has only `read`."""
    published: dict[int, dict[str, Publication]] = defaultdict(dict)
    for path in folder.rglob("n*.log"):
        for node, window, cell, text in LOGGED.findall(path.read_text()):
            ages_s = {phase: float(age) for phase, age in re.findall(r"(\w+) at (\S+) s", text)}
            rival = published[int(window)].get(cell)
            if "chosen" in ages_s and (not rival or ages_s["chosen"] < rival.ages_s["chosen"]):
                published[int(window)][cell] = Publication(node, ages_s)
    for wait in (wait for each in records for wait in each.waits):
        found = published[wait.window].setdefault(wait.cell, Publication("", {}))
        found.ages_s["read"] = PATIENCE_S if wait.sensor_s is None else wait.sensor_s
    return published


def _quantiles(cells: Iterable[Publication], phase: str) -> Sequence[float]:
    ages_s = [cell.ages_s[phase] for cell in cells if phase in cell.ages_s]
    return np.quantile(ages_s or [np.nan], [0.5, 0.9, 1], method="higher").tolist()


def _print_phases(windows: Sequence[dict[str, Publication]]) -> None:
    print("| Seconds after the close, median window | Half of the cells | 90% | Last | Worst window |")
    print("|---|---|---|---|---|")
    for phase in PHASES:
        ages_s = np.array([_quantiles(cells.values(), phase) for cells in windows])
        _print_row(phase, [*np.nanmedian(ages_s, axis=0), np.nanmax(ages_s)], "{:.2f}")


def _use(samples: Samples, spans_s: Sequence[tuple[float, float]]) -> dict[str, float]:
    """Shares of the cores' time by `COLUMNS`, the disk's busy share, and packets a second."""
    ends_s = np.array(spans_s)
    used = defaultdict[str, float](float)
    for name, counter in samples.items():
        used[name] = float(np.diff(np.interp(ends_s, samples["time"], counter)).sum())
    used["other"] = max(0.0, used["busy"] - sum(used[part] for part in set(PARTS.values())))
    whole_s = sum(used[name] for name in COLUMNS) or np.nan
    rates = {name: used[name] / (used["time"] or np.nan) for name in ("disk_s", "packets")}
    return {name: used[name] / whole_s for name in COLUMNS} | rates


def _print_use(machines: dict[str, Samples], spans_s: dict[str, list[tuple[float, float]]]) -> None:
    print(f"\n| Share of the cores' time | {' | '.join(COLUMNS)} | disk busy |")
    print("|---" * (len(COLUMNS) + 2) + "|")
    kinds = defaultdict(list)
    for name, samples in sorted(machines.items()):
        kinds["nodes" if re.fullmatch(r"n\d+", name) else name.rstrip("0123456789")].append(samples)
    for kind, samples_of_kind in kinds.items():
        for label, each in spans_s.items():
            uses = [_use(samples, each) for samples in samples_of_kind]
            means = [np.nanmean([use[name] for use in uses]) for name in (*COLUMNS, "disk_s")]
            _print_row(f"{kind}, {label}", means, "{:.0%}")


def _print_last(windows: dict[float, dict[str, Publication]], machines: dict[str, Samples]) -> None:
    """For each window's last cell: the phase that most exceeded the median cell's, and its node's state."""
    reasons = defaultdict(list)
    for close_s, cells in windows.items():
        name, last = max(cells.items(), key=lambda each: each[1].ages_s.get("read", 0))
        if last.node not in machines or "read" not in last.ages_s:
            continue
        behind_s = [last.ages_s[phase] - _quantiles(cells.values(), phase)[0] for phase in PHASES]
        use = _use(machines[last.node], [(close_s, close_s + last.ages_s["read"])])
        phase = PHASES[int(np.argmax(np.diff(behind_s, prepend=0)))]
        reasons[phase].append((name, last.node, behind_s[-1], use["idle"], use["steal"]))
    print("\n| The last cell fell behind before it was | Windows | Cells | Nodes | By | Node idle | Stolen |")
    print("|---" * 7 + "|")
    for phase, found in reasons.items():
        cells_text, nodes_text = (
            ", ".join(
                f"{name} ×{count}" for name, count in Counter(each[column] for each in found).most_common(3)
            )
            for column in (0, 1)
        )
        by_s, idle, steal = np.median([each[2:] for each in found], axis=0)
        state = f"{by_s:.2f} s", f"{idle:.0%}", f"{steal:.0%}"
        _print_row(phase, [len(found), cells_text, nodes_text, *state], "{}")


def _print_row(label: str, values: Iterable[object], form: str) -> None:
    print(f"| {label} | {' | '.join(map(form.format, values))} |")


if __name__ == "__main__":
    roles.run(app)
