"""What a gateway sends to `POST /v1/reports`, and what it gets back. Both are MessagePack."""

import zlib
from collections import Counter
from collections.abc import Iterable, Sequence
from enum import StrEnum
from functools import lru_cache
from typing import ClassVar

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.roster import MEANS_FORMAT, SENSORS_MAX, Roster
from vicinal.core.sensors.schedule import Schedule

FORMAT = 6
MENDING_FORMAT = 6
"""From it on, a gateway names a schedule only once it has mended its undelivered reports by that."""
PARTS_LEVEL = 3
"""Nodes below it take no report with `parts`, and so none of a later format than `MEANS_FORMAT`."""
DATAGRAMS_LEVEL = 4
"""From it on, nodes give gateways the secrets for datagrams."""
SAMPLES_FORMAT = 4
"""The format of a report with no `periods_s`, which nodes at level 1 read too."""
PLAIN_FORMAT = 2
"""The format of a report which ends before `short`, as nearly all do."""
CONTENT_TYPE = "application/msgpack"
BATCH_REPORTS_MAX = 64
HUB_BATCH_REPORTS_MAX = 1024
HOLD_WINDOWS = 30
"""After a gap, the reports of so many windows go ahead of other backlog, since an alert's hold needs them."""
BATCH_BYTES_MAX = 1 << 20
REPORT_BYTES_MAX = BATCH_BYTES_MAX - (1 << 14)
"""The room for reports in a batch, beside its notices and other fields, and one report's last two arrays."""
TO_DECLARE = "To declare it: "
"""In each of `Batch.guesses`, it comes before the setting."""
LIVE_FIRST = "live windows go first; send the backlog again later"
"""`Receipt.detail` when a node puts off all late reports for `retry_after_s`."""
DROPPED_S = 3600.0
"""How long a gateway's refusal of a reading keeps the site unhealthy."""
WITHHELD_PERIODS_MAX = 32
PATIENCE_S_A_GATEWAY = 1e-4
"""For each gateway of a node's cells. They all report at once, a third of them to that node."""
SKEW_S_MAX = 2.0
"""A gateway's clock that is surely further than this from the central clock gets no proof."""
TOLERANCE_S = 2.5
"""A proof lasts while the clock is within this. A batch whose `sent_s` is further ahead is refused."""


class Report(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """One gateway's window. Arrays are little-endian and in roster order.

    A sensor is *part-filled* if it gave some of its readings but not all. Its mean then includes the
    imputed ones. A sum is the mean times the readings in a window, so it is not sent.
    """

    format: int
    gateway: str
    window: int
    roster: int
    counts: bytes
    """uint16 a sensor: the periods that have a reading."""
    means: bytes
    """float32 a sensor; NaN where the count is zero."""
    leqs: bytes
    """float32 a sensor whose kind has an Leq: the energy average in dB; NaN where the count is zero."""
    suspects: bytes = b""
    """uint16: the places in the roster of the sensors whose readings look wrong."""
    covariance: bytes = b""
    """float32: for each kind by code, the lower triangle, row by row, for its part-filled sensors' means."""
    leq_sds: bytes = b""
    """float32 a part-filled sensor whose kind has an Leq."""
    rejected: bytes = b""
    """uint16 a sensor: periods whose reading was outside its kind's range. Empty if there is none."""
    site: str = ""
    """The id of the site that the readings were taken for. Format 1 does not say."""
    simulated: bool = False
    """Whether any of the readings were marked as made up."""
    short: bytes = b""
    """uint16: the places of sensors that have a reading in every period, and are part-filled all the same.

    A count that is one too low says that as well, except where the window is one period.
    """
    extra: bytes = b""
    """uint32 a sensor: what it sent beyond its count, such as a second reading in a period, or a conflict.

    Empty if there is none. See `received_counts`.
    """
    periods_s: bytes = b""
    """uint32 a sensor. Unless zero, its figures are not the window's, but those of a longer period of so
    many seconds, which ends with the window. Empty if all are zero."""
    parts: bytes = b""
    """A `part_type` for each sensor whose count is neither zero nor full. It may be left empty."""


@lru_cache(maxsize=8)
def part_type(readings: int) -> np.dtype[np.void]:
    """The mean and any Leq of the readings alone, and a bit for each period that one is stamped in."""
    return np.dtype([("mean", "<f4"), ("leq", "<f4"), ("periods", "u1", (-(-readings // 8),))])


def has_part(counts: Ints, readings: int) -> Bools:
    return np.asarray((counts > 0) & (counts < readings))


_decode = msgspec.msgpack.Decoder(Report).decode


def decode_report(body: bytes) -> Report:
    """Reads a report of any format. Fields that an earlier one lacks take their defaults.

    Only the outer form is checked: enough to learn the window, and so which roster applies.
    """
    try:
        report = _decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"not a report: {error}") from None
    if not 1 <= report.format <= FORMAT:
        raise InputError(f"the report has format {report.format}, and this release reads up to {FORMAT}")
    return report


def format_at(level: int) -> int:
    """The newest that every node of a site at this level reads."""
    return FORMAT if level >= PARTS_LEVEL else MEANS_FORMAT


def without_parts(body: bytes) -> bytes:
    """The report, for nodes below `PARTS_LEVEL`."""
    if (report := decode_report(body)).format <= MEANS_FORMAT:
        return body
    plain = not (report.short or report.extra)
    number = MEANS_FORMAT if report.periods_s else PLAIN_FORMAT if plain else SAMPLES_FORMAT
    return msgspec.msgpack.encode((number, *msgspec.structs.astuple(report)[1:-1]))


def part_filled(reports: Sequence[Report], counts: Ints, readings: int) -> Bools:
    """Which sensors of these reports, whose `counts` are given end to end, have a mean with an error."""
    found, start = has_part(counts, readings), 0
    for report in reports:
        if report.short:
            found[start:][np.frombuffer(report.short, "<u2")] = True
        start += len(report.counts) // 2
    return found


def received_counts(reports: Sequence[Report]) -> Ints:
    """For the sensors of these reports, end to end: a number that rises with all that the gateway hears.

    Of two reports of one sensor and window, the one with the higher number is the later.
    """
    counts = np.frombuffer(b"".join([report.counts for report in reports]), "<u2").astype(np.int64)
    if any(report.extra for report in reports):
        extra = b"".join([report.extra or bytes(2 * len(report.counts)) for report in reports])
        counts += np.frombuffer(extra, "<u4") * (counts > 0)
    return counts


def error_sds(report: Report, kinds: Ints, readings: int) -> Floats:
    """For each sensor of a report, the standard deviation of its mean. Zero unless it is part-filled."""
    part = np.flatnonzero(part_filled([report], np.frombuffer(report.counts, "<u2"), readings))
    part = part[kinds[part].argsort(kind="stable")]
    row_lengths = 1 + np.arange(len(part)) - kinds[part].searchsorted(kinds[part])
    sds = np.zeros(len(kinds))
    sds[part] = np.sqrt(np.frombuffer(report.covariance, "<f4")[row_lengths.cumsum() - 1])
    return sds


@lru_cache(maxsize=64)
def lower_triangle(size: int) -> tuple[Ints, Ints]:
    """The row and column of each entry that `Report.covariance` holds for `size` sensors of a kind."""
    rows, columns = np.tril_indices(size)
    return rows, columns


ALWAYS_FITTING = 713
"""So many sensors fit one report, whatever their kinds."""


def check_gateway_size(gateway: str, kinds: Iterable[int]) -> None:
    """Raises `InputError` unless a report of sensors of these kinds always fits a batch.

    The largest has every sensor part-filled, and so a whole triangle of covariances for each kind.
    """
    sizes = Counter(kinds).values()
    if sum(sizes) > SENSORS_MAX or sum(2 * n * (n + 1) + 18 * n for n in sizes) + 512 > REPORT_BYTES_MAX:
        raise InputError(
            f"gateway {gateway!r} has {sum(sizes):,} sensors, too many for one report: the most is 713 "
            f"of one kind, 502 each of two, 409 each of three, and {SENSORS_MAX:,} in all"
        )


class Withheld(msgspec.Struct, frozen=True):
    """The reports that a gateway withholds of one of its clocks, from `start_s` to `end_s` by that clock."""

    PRESENT: ClassVar[str] = "the present clock is not confirmed"

    name: str
    start_s: float
    end_s: float
    reports: int
    cause: str
    ahead_s: float | None
    """The clock's error, if it was measured."""
    needs_shift: bool
    """Whether there is evidence against their times, so that the operator must say where they belong."""


class ChainProof(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a gateway keeps for nodes that may lose their newest changes. It reads none of it but `plan`."""

    plan: int = 0
    """The `Receipt.plan` that it came with."""
    signed: int = 0
    signature: bytes = b""
    """The newest configuration that the site's authority signed, and its `Header.proof`."""


class Batch(msgspec.Struct, frozen=True, omit_defaults=True):
    gateway: str
    sent_s: float
    """The time of sending, by the clock that the gateway files its windows under."""
    reports: list[bytes]
    """Each is an encoded `Report`."""
    backlog: int = 0
    """Unacknowledged reports in the spool, besides these."""
    notices: list[str] = []
    """What the operator should know, such as a damaged spool or a wrong clock."""
    plan: int = 0
    """The newest plan that the gateway knows. With 0 it gets no `Assignment`."""
    format: int = 1
    """The newest format that the gateway reads."""
    withheld: int = 0
    """Reports that it will not send unless it is ordered to, since their clock was never verified."""
    schedule: int | None = None
    """The number of the `Schedule` that it has, or 0. Without this it is sent none."""
    revoked: int = 0
    """`digest_of_serials` of the revoked certificates that it knows."""
    gained_s: int = 0
    """How far `sent_s` is ahead of the last `Receipt.now_s`, run on by a monotonic clock. Only a long way.

    Releases that send `steady` leave it out.
    """
    steady: bool | None = None
    """Whether a node has agreed with the clock, and it has not jumped or been slewed since."""
    dropped: list[str] = []
    """What it has refused or dropped within `DROPPED_S`, with a text for each cause."""
    periods: list[Withheld] | None = None
    """What it withholds. Only after a `Receipt.shifts_s`."""
    acknowledged: tuple[int, float] | None = None
    """The newest window that a receipt has called stored, and that receipt's `now_s`."""
    jumped_s: int = 0
    """How far this process has seen a proved clock be set, if no drift explains that."""
    newest: int = 0
    """The highest `Receipt.plan` that it has had, if above 1, so that any lost change is noticed."""
    newest_made_s: float = 0.0
    """That receipt's `plan_made_s`, which tells a lost change from another that has taken its number."""
    proof: ChainProof | None = None
    """Unless its last request had a receipt that named the same `plan`."""
    guesses: list[str] = []
    """What it takes its inputs' units and times to be, with the settings that would declare that."""
    token: str = ""
    """Asks, over HTTPS, for the `Receipt.secret` of this token."""
    echo_held_s: float = 0.0
    """In a datagram: how long it has had the Echo that goes with this batch."""
    fell_back: bool = False
    """Whether it has found that its datagrams do not reach this node."""
    padding: bytes = b""
    """In a datagram, since its answer may be only three times as long."""


class Outcome(StrEnum):
    STORED = "stored"
    """A majority of the replicas of every cell that it concerns have it on disk."""
    RETRY = "retry"
    """Not acknowledged. Keep it and send it again."""
    REFUSED = "refused"
    """It can never be stored. `Receipt.detail` says why."""


class Assignment(msgspec.Struct, frozen=True, omit_defaults=True):
    """A gateway's part in a plan that it does not know yet."""

    plan: int
    first_window: int
    roster: Roster
    links: tuple[tuple[str, str, int], ...]
    """The name, host and link port of each replica, in the order to try them."""
    proof: bytes = b""
    """Unused. It is part of the checksum of the files in which gateways of 0.3 kept an assignment."""
    kinds: Kinds | None = None
    """The site's table. Only a gateway of format 2 reads it."""


class Revocation(msgspec.Struct, frozen=True):
    """The serial numbers, in hexadecimal, of nodes' certificates that the site's authority has revoked."""

    serials: tuple[str, ...]
    signature: bytes = b""

    def message(self) -> bytes:
        return b"vicinal revoked " + " ".join(self.serials).encode()


def digest_of_serials(serials: Iterable[str]) -> int:
    return zlib.crc32(" ".join(sorted(set(serials))).encode())


class Receipt(msgspec.Struct, frozen=True):
    """A node's answer to a `Batch`.

    The status is 200 only if every report is stored, else 503 if any is to be retried, else 422. A gateway of
    format 1 skips the fields that it does not know.
    """

    now_s: float
    """The central tier's clock."""
    outcomes: list[Outcome]
    detail: str = ""
    retry_after_s: float = 0.0
    plan: int = 0
    """The newest plan that the node knows."""
    assignment: Assignment | None = None
    """For a gateway of format 1, only one whose `roster.format()` is 1."""
    release: bool = False
    """The operator's order to send the withheld reports, for a gateway that lists no `periods`."""
    resend: tuple[float, float] | None = None
    """What was acknowledged between these times may have been lost with the nodes' disks. Send it again."""
    patience_s: float = 0.0
    """How long a live report may wait behind the other gateways' at a healthy node. Hedge no sooner."""
    schedule: Schedule | None = None
    """For a gateway that has an older one."""
    retracted: tuple[int, int] | None = None
    """The first and the end of the windows that the nodes last took back, as dated by a wrong time."""
    revocations: tuple[Revocation, ...] = ()
    """For a gateway that knows others."""
    gateways_s: float = 0.0
    """The time of most gateways, if the node hears several and they agree."""
    unwritten: bool = False
    """Whether it surely passed no report of the batch to any disk. Only releases up to 0.3.3 ask."""
    retractions: tuple[tuple[int, int, int], ...] = ()
    """The operator's latest ones: the number of the configuration, and the first and the end window."""
    shifts_s: dict[str, float | None] | None = None
    """The operator's order to list what is withheld, and to move the periods of these names and send them.

    A period that has None is to be discarded.
    """
    held_s: float = 0.0
    """How long before `now_s` the request was read. As in NTP, that is no part of the round trip."""
    format: int = MEANS_FORMAT
    """The newest format of report that the nodes take."""
    schedule_number: int = 0
    """That of the newest `Schedule`, even if the node cannot give it yet. Format 5 does not say."""
    plan_made_s: float = 0.0
    """When `plan` was made."""
    forked: bool = False
    """The site has gone on without `Batch.newest`, so the gateway's numbers say nothing of what it has."""
    proof: ChainProof | None = None
    """For a gateway that has an older one."""
    level: int = 0
    """The site's. Releases up to level 3 do not say."""
    secret: bytes = b""
    """The OSCORE Master Secret for datagrams to this node, if `Batch.token` asked and the node takes them."""
    hedge_s: float = 0.0
    """When a live report whose datagram has had no answer is to go elsewhere. Nodes wait for no later one."""


def content_type(answer: bytes) -> str:
    """The type of an answer's body: a `Receipt`, which begins with a map's marker, or else a sentence."""
    return "text/plain" if answer[:1].isascii() else CONTENT_TYPE
