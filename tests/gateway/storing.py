"""Stores a report on a node."""

from vicinal.core.reports.report import Outcome, Receipt
from vicinal.gateway.spool.spool import Entry

WINDOW = 180_000_000
START = 10 * WINDOW


def store_a_report(core):
    core.outbox.settle([Entry(0, b"")], Receipt(START, [Outcome.STORED]))
