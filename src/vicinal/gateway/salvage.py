"""Rewrites the reports that nodes refuse because the change that made their sensor list is lost.

The sensors that their window's list has keep all their figures. The others' readings are kept by name.
Rewriting a report twice changes nothing.
"""

from collections.abc import Callable, Iterator, Sequence

import numpy as np

from vicinal.core.reports.report import Report, decode_report
from vicinal.core.reports.translation import translated
from vicinal.core.sensors.schedule import Term
from vicinal.gateway.filing import Filing
from vicinal.gateway.spool.records import ReportRecord
from vicinal.gateway.spool.spool import Entry
from vicinal.gateway.windowing.sheet import Sheet

REPORTS_AT_ONCE = 16


def salvage(filing: Filing, now_s: Callable[[], float], added_window: int) -> Iterator[list[Entry]]:
    """Yields the reports that are needless once the spool is synced. Raises `OSError`.

    Before `added_window`, only the lost change had this gateway at all.
    """
    former = {term.roster.digest(): term for term in filing.file.former}
    known = {term.roster.digest(): term for term in filing.file.terms} | former
    needless: list[Entry] = []
    for number, (entry, record) in enumerate(filing.spool.records(refused=True), 1):
        report = decode_report(record.report)
        if entry.window < added_window and (term := known.get(report.roster)):
            if _keep_unlisted(filing, term, record, report, every=True):
                needless.append(entry)
        elif term := former.get(report.roster):
            if _keep_unlisted(filing, term, record, report):
                needless.append(entry)
            _spool_again(filing, term, entry, report, now_s())
        if number % REPORTS_AT_ONCE == 0:
            yield needless
            needless = []
    yield needless


def keep_disowned(filing: Filing, disowned: Sequence[Term]) -> Iterator[bool]:
    """Keeps by name what only lost terms let in. Yields for each report whether it could. Raises `OSError`.

    Nodes refuse no such report once a later change has the same sensors, and yet cannot count those.
    """
    lost = {term.roster.digest(): term for term in reversed(disowned) if term not in filing.file.terms}
    for _, record in filing.spool.records(min(each.first_window for each in lost.values())) if lost else ():
        term = lost.get((report := decode_report(record.report)).roster)
        yield not term or _keep_unlisted(filing, term, record, report)


def _spool_again(filing: Filing, term: Term, entry: Entry, report: Report, now_s: float) -> None:
    """It becomes the window's latest record, so it needs every reading that the window has by now."""
    window, windows = entry.window, filing.windows_at(entry.window)
    if window in windows.buffer.changed:
        windows.report(window, now_s)
    readings, kinds = filing.timing.readings, windows.term.kinds
    body = translated(report, term.roster, windows.roster, readings, kinds, made_with=term.kinds)
    filing.spool.add(window, entry.origin, body, windows.packed(windows.buffer.sheet(window)))


def _keep_unlisted(
    filing: Filing, term: Term, record: ReportRecord, report: Report, every: bool = False
) -> bool:
    """Returns whether all are kept. A window's mean stands for readings that have left the disk."""
    roster, timing, listed = term.roster, filing.timing, filing.windows_at(record.window).buffer.full_rows
    data = record.sheet or filing.spool.recent.find(record.window, timing.readings, record.report)
    sheet, start_s = (
        Sheet.from_bytes(data, (len(roster.sensors), timing.readings)),
        timing.start_s(record.window),
    )
    means, kept = np.frombuffer(report.means, "<f4"), True
    for row in np.flatnonzero(np.frombuffer(report.counts, "<u2")).tolist():
        if (name := f"{roster.sensors[row]}/{term.kinds[roster.kinds[row]].name}") in listed and not every:
            continue
        for stamp, value in [(0, means.item(row))] if sheet.gone[row] else sheet.readings(row):
            later_ms, _ = (sheet.means or {}).get(row, {}).get(stamp, (0, 0))
            before = filing.spool.uncounted.added
            kept &= filing.spool.keep_uncounted(name, start_s + (stamp + later_ms) / 1000, value)
            if filing.spool.uncounted.added > before:
                filing.tally.add("written_off", name)
    return kept
