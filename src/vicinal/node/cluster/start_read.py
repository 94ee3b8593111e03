"""The start read: a node stores, votes and serves only once it is sure that it has missed no change.

Any start may be on an old disk. So the node first fetches the chain from a read quorum of the registrars, or
else from every replica of each of its cells. See `quorums`. It asks each twice, and they count only if all
ran at one moment between their answers. Otherwise they could lose their disks in turn, as each is asked.

A node that knows that it has lost its disk answers, but a quorum needs enough that do not. If too few are
left, only the operator ends the wait.

| Its disk is    | because                                  | It becomes sound by a read, the operator, or  |
|----------------|------------------------------------------|-----------------------------------------------|
| `NEW`          | it is empty, and the site has no change  | any sound node, or a gateway that is new too  |
| `EMPTIED`      | a gateway or a peer knew that it had run | any sound node, while the site has no change  |
| `LOST`         | it was restored, or is empty and not new | nothing else                                  |

`NEW` nodes count for each other, so that a site's first start needs no command. They first give gateways a
moment to show that it is none. A disk remembers that it was `EMPTIED` or `LOST`, whoever makes it sound.

A read that includes a lost disk has no margin for an edit that was never confirmed, or for a second loss. So
until it has heard every registrar, such a node also stops if a gateway knows of a change that it lacks.
A plain copy of a disk does not know what it is. So until then any node stops if a gateway proves a change
that a read quorum still lacks, since one of them must have lost it.
Any node stops if two gateways know of one that no registrar has, since all were then put back on old copies.

A site's only node has nobody to ask. It waits a little for nodes that may have joined since its disk was
copied, and on a bundle for a gateway. It stops if either knows of a change that it lacks, unless the
operator has been in touch since its start.

A token can be stolen. So one gateway's word counts only with the authority's signature, or where this node
has its own reason to think that it lacks something.
"""

import hashlib
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import msgspec

from vicinal.aio import monotonic_s
from vicinal.core.quorums import Quorum
from vicinal.core.settings.configuration import SharedSettings
from vicinal.replication.reconfiguration.messages import AcceptorState, Disk, Standing
from vicinal.replication.reconfiguration.protocol import CURRENT_S
from vicinal.replication.recovery.voting_floor import GATEWAY_WAIT_S
from vicinal.site import paths
from vicinal.site.site import Site
from vicinal.storage import datadir
from vicinal.storage.maintenance.restoration import is_restored, note_restoration
from vicinal.storage.provenance import read_provenance, write_provenance

log = logging.getLogger(__name__)
SPREAD_S = 5.0
"""A change reaches every running node well within this."""


@dataclass
class _Answers:
    """What one boot of a peer has said."""

    first_s: float
    """When its first answer came."""
    asked_s: float
    """When it was asked for its last one."""
    state: AcceptorState


class _Claim(NamedTuple):
    """Another's word that a configuration exists."""

    number: int
    since_s: float
    """When it first named one that this node lacks."""
    credible: int
    """Up to this number, it counts without a second."""
    proved: int = 0
    """The newest for which it has shown the authority's signature."""
    proved_s: float = 0.0


class StartRead:
    def __init__(self, site: Site, name: str, data_dir: Path, has_vote: Callable[[], bool] = bool) -> None:
        """`has_vote` says whether it knows of a vote for the next change."""
        self._has_vote = has_vote
        self._site, self._name, self._data_dir = site, name, data_dir
        self._on_bundle = not (site.path / paths.AUTHORITY_KEY).exists()
        """If not, it runs in the operator's own folder, which every change rewrites."""
        self._disk = datadir.read_disk(data_dir) if self._on_bundle else Disk.SOUND
        self._started_blank = self._disk is not Disk.SOUND
        self._answers: dict[str, _Answers] = {}
        self._read: dict[Quorum, tuple[Disk, ...]] = {}
        """The quorums that it has read from, and the disks that it took for sound."""
        self._awaits_gateway = self._may_be_outdated = self._on_bundle
        self._written_off = datadir.read_written_off(data_dir)
        self._provenance = read_provenance(data_dir)
        self._claims: dict[str, _Claim] = {}
        """The two highest, by who made them."""

    @property
    def disk(self) -> Disk:
        changed = self._site.newest.number > 1
        return Disk.LOST if changed and self._disk is not Disk.SOUND else self._disk

    def standing(self) -> Standing:
        """A node that was emptied has forgotten which others had run, so it names all."""
        founding = b"" if self._site.newest.signed_settings else _digest(self._site.founding)
        if self._provenance.emptied_s:
            return Standing(self.disk, founding, tuple(node.name for node in self._site.settings.nodes))
        return Standing(self.disk, founding, self._provenance.sound_peers)

    def emptied_s(self) -> float:
        """When the node learned that its disk is not its first, or zero."""
        if self.disk in (Disk.EMPTIED, Disk.LOST) and not self._provenance.emptied_s:
            self._remember(emptied_s=time.time())
        return self._provenance.emptied_s

    def is_done(self) -> bool:
        """Whether it has read from the registrars of the newest plan."""
        return self._has_read(self._registrars())

    def refusal(self, window: int, running_s: float) -> str | None:
        """Why the node, which started `running_s` ago, may not act on this window."""
        if self._site.is_alone(self._name) and running_s < GATEWAY_WAIT_S:
            return f"{self._name} is waiting to hear whether the site has grown"
        if self.disk is Disk.NEW and running_s < GATEWAY_WAIT_S:
            return f"{self._name} is waiting to hear whether the site has run before"
        return self.problem(window)

    def problem(self, window: int) -> str | None:
        """What keeps the node from acting on this window."""
        alone, stopped = self._site.is_alone(self._name), "publishes and serves nothing until"
        if self.is_outdated() and (lacking := self.lacking()):
            return (
                f"{lacking[1]} knows of change {lacking[0]}, which {self._name} lacks, so it {stopped} "
                "it has fetched that, or you run `vicinal apply`"
            )
        if self._has_read(self._registrars()) or self._has_read_cells(window):
            if alone and self._awaits_gateway:
                return f"{self._name} is alone, and {stopped} a gateway confirms its plan"
            return self._unread_handover()
        registrars = self._registrars()
        if len(heard := self._heard(registrars)) >= registrars.readers and not self._agreeing(registrars):
            return (
                f"{' and '.join(heard)} first started with different rules or shared settings, so "
                f"{self._name} {stopped} most nodes agree, or you run `vicinal apply`"
            )
        if self.disk in (Disk.EMPTIED, Disk.LOST):
            return (
                f"{self._name} started on an empty or restored disk, and {stopped} it has heard a node that "
                "kept its own, or you run `vicinal apply` from the newest copy of the site's folder"
            )
        return (
            f"{self._name} may have missed a change, and {stopped} it has heard {registrars.readers} of "
            f"{', '.join(registrars.nodes)}"
        )

    def dangers(self) -> list[str]:
        """Signs that a change is in danger, or lost, which do not stop this node."""
        found, registrars = [], self._registrars()
        if (lacking := self.lacking()) and monotonic_s() - self._claims[lacking[1]].since_s > SPREAD_S:
            found.append(
                f"{lacking[1]} knows of change {lacking[0]}, which {self._name} lacks; if no node has it, "
                "run `vicinal apply` from the newest copy of the site's folder, or revoke a wrong gateway"
            )
        change = self._site.last_to_alter_results
        behind = [
            node
            for node in registrars.nodes
            if node in self._answers and self._answers[node].state.attempt[0] < change.number
        ]
        if not registrars.is_met_by(set(registrars.nodes).difference(behind)):
            found.append(
                f"change {change.number} is not yet on {' or '.join(behind)}, so one lost disk could undo "
                "it; start that node, or replace it"
            )
        return found

    def exposure(self, has_spread: bool) -> list[str]:
        """Says so while the operator's last change is on too few registrars to outlast every lost disk.

        Until it `has_spread`, a node that still answers is taken to be fetching it.
        """
        site, registrars = self._site, self._registrars()
        change = next((each for each in reversed(site.configurations) if each.proof), site.configurations[0])

        def lacks(node: str) -> bool:
            if (answers := self._answers.get(node)) is None:
                return has_spread and node != self._name
            is_fetching = not has_spread and monotonic_s() - answers.asked_s < CURRENT_S
            return answers.state.attempt[0] < change.number and not is_fetching

        holders = [node for node in registrars.nodes if not lacks(node)]
        if change.number == 1 or registrars.is_met_by(holders):
            return []
        return [
            f"change {change.number} is known to be only on {' and '.join(holders) or self._name}, so after "
            "one more lost disk the others could run without it; start "
            f"{' or '.join(filter(lacks, registrars.nodes))}, or replace it"
        ]

    def lacking(self) -> tuple[int, str] | None:
        """A configuration that this node lacks, and who named it."""
        return max(((claim.number, source) for source, claim in self._open_claims().items()), default=None)

    def doubts(self) -> bool:
        """Whether all that speaks for `lacking` is one gateway's bare word."""
        claims = self._open_claims().values()
        return len(claims) == 1 and all(claim.credible <= self._known() for claim in claims)

    def _open_claims(self) -> dict[str, _Claim]:
        return {source: claim for source, claim in self._claims.items() if claim.number > self._known()}

    def _known(self) -> int:
        return max(self._site.newest.number, self._written_off)

    def hear_peer(self, peer: str, asked_s: float, state: AcceptorState) -> None:
        """Takes an answer, once every configuration that it names has been fetched."""
        earlier = self._answers.get(peer)
        first_s = earlier.first_s if earlier and earlier.state.boot == state.boot else monotonic_s()
        self._answers[peer] = _Answers(first_s, asked_s, state)
        theirs = state.standing
        if theirs.disk is Disk.SOUND and peer not in self._provenance.sound_peers:
            self._remember(sound_peers=(*self._provenance.sound_peers, peer))
        if self.disk is Disk.NEW and theirs.may_have_heard(self._name):
            self._set_disk(Disk.EMPTIED)
        if self.is_outdated():
            return
        unchanged = self.disk in (Disk.NEW, Disk.EMPTIED)
        if unchanged and (theirs.disk, theirs.founding) == (Disk.SOUND, self.standing().founding):
            self._set_disk(Disk.SOUND)
        if self._disk is not Disk.SOUND and self._is_met(self._registrars(), (Disk.SOUND,)):
            self._set_disk(Disk.SOUND)
        self._has_read(self._registrars())

    def hear_of(self, number: int, source: str, credible: int, proved: int = 0) -> bool:
        """Notes that a gateway or a node knows of this configuration, and returns whether that is news."""
        claims, registrars = self._open_claims(), self._registrars()
        earlier = claims.get(source) or _Claim(self._known(), monotonic_s(), 0)
        unheard = len(self._heard(registrars)) < len(registrars.nodes)
        if self._disk is not Disk.SOUND or (self._started_blank and unheard):
            credible = number
        claims[source] = earlier._replace(
            number=max(number, earlier.number), credible=max(credible, earlier.credible)
        )
        if proved > earlier.proved:
            claims[source] = claims[source]._replace(proved=proved, proved_s=monotonic_s())
        if number <= self._known() or claims[source] == earlier:
            return False
        self._claims = dict(sorted(claims.items(), key=lambda each: -each[1].number)[:2])
        if self._started_blank and self.is_outdated():
            self._set_disk(Disk.LOST)
        return source in self._claims

    def disbelieve(self, source: str) -> None:
        self._claims.pop(source, None)
        self._awaits_gateway = False

    def hear_gateway(self, has_reported: bool, number: int) -> bool:
        """Returns whether the gateway, which knows of that change, shows this to be a first start."""
        self._awaits_gateway &= number > self._known()
        if self.disk is not Disk.NEW:
            return False
        self._set_disk(Disk.EMPTIED if has_reported else Disk.SOUND)
        return not has_reported

    def hear_operator(self) -> None:
        """The node has all that the operator's folder has.

        An empty disk that no peer could vouch for counts from then on as restored, from a backup of nothing.
        """
        all_lost = self.disk in (Disk.EMPTIED, Disk.LOST) and not any(
            each.state.standing.disk is Disk.SOUND for each in self._answers.values()
        )
        if all_lost and self._name in self._site.registrars and not is_restored(self._data_dir):
            with suppress(OSError):
                note_restoration(self._data_dir, 0.0)
        self._awaits_gateway = self._may_be_outdated = False
        self._set_disk(Disk.SOUND)

    def is_outdated(self) -> bool:
        """Whether others' word of a later change counts. One cannot stop a node that has better."""
        if not (self._may_be_outdated and (claims := self._open_claims())) or self.doubts():
            return False
        registrars = self._registrars()
        if self._site.is_alone(self._name):
            return True
        if len(self._heard(registrars)) < len(registrars.nodes):
            return self._started_blank or any(map(self._is_lost, claims.values()))
        named_s = max(claim.since_s for claim in claims.values())
        peers = (self._answers[node] for node in registrars.nodes if node != self._name)
        return len(claims) > 1 and all(each.asked_s > named_s for each in peers)

    def _is_lost(self, claim: _Claim) -> bool:
        """Whether a read quorum, asked since its proof, lacks the change.

        One that is still being voted on is not lost: a power cut may have come as one node announced it.
        """
        registrars = self._registrars()
        asked = [node for node, each in self._answers.items() if each.asked_s >= claim.proved_s]
        lacking = {self._name, *asked}.intersection(registrars.nodes)
        return claim.proved > self._known() + self._has_vote() and len(lacking) >= registrars.readers

    def _registrars(self) -> Quorum:
        return Quorum.of_registrars(self._site.registrars)

    def _unread_handover(self) -> str | None:
        membership = self._site.membership
        for cell, (leaver, _) in membership.pool.announced.items():
            if leaver == self._name and not self._has_read(quorum := membership.handover(cell)):
                return (
                    f"{leaver} may have handed over cell {cell}, and publishes and serves nothing until it "
                    f"has heard {quorum.readers} of {', '.join(quorum.nodes)}"
                )
        return None

    def _has_read_cells(self, window: int) -> bool:
        """Whether its own cells' replicas have answered, which lets them start without the registrars."""
        site = self._site
        cells = [cell for cell in site.plan_at(window).cells if self._name in cell.replicas]
        quorums = {Quorum.of_majority(site.cell(cell.id).replicas) for cell in cells}
        return bool(quorums) and all(map(self._has_read, quorums))

    def _has_read(self, quorum: Quorum) -> bool:
        """A read that counted `NEW` disks lapses if this turns out to be no first start."""
        lost = self.disk in (Disk.EMPTIED, Disk.LOST)
        if quorum in self._read and not (lost and Disk.NEW in self._read[quorum]):
            return True
        sound = (Disk.SOUND,) if lost or self._site.newest.number > 1 else (Disk.SOUND, Disk.NEW)
        if met := self._is_met(quorum, sound):
            self._read[quorum] = sound
        return met

    def _is_met(self, quorum: Quorum, sound: tuple[Disk, ...]) -> bool:
        own = self.standing()
        peers = [
            answers
            for node, answers in self._answers.items()
            if node in quorum.nodes and own.founding in (b"", answers.state.standing.founding)
        ]
        for moment_s in (0.0, *(each.first_s for each in peers)):
            disks = [each.state.standing.disk for each in peers if each.first_s <= moment_s < each.asked_s]
            if self._name in quorum.nodes:
                disks.append(own.disk)
            if len(disks) >= quorum.readers and sum(disk in sound for disk in disks) >= quorum.sound_readers:
                return True
        return False

    def _heard(self, quorum: Quorum) -> list[str]:
        return [node for node in quorum.nodes if node == self._name or node in self._answers]

    def _agreeing(self, quorum: Quorum) -> bool:
        own = self.standing().founding
        peers = (self._answers[node] for node in quorum.nodes if node in self._answers)
        return all(own in (b"", each.state.standing.founding) for each in peers)

    def _remember(self, **facts: object) -> None:
        self._provenance = msgspec.structs.replace(self._provenance, **facts)
        try:
            write_provenance(self._data_dir, self._provenance)
        except OSError as error:
            log.warning("its next start will not know which disks were replaced: %s", error)

    def _set_disk(self, disk: Disk) -> None:
        if disk is not self._disk:
            self.emptied_s()  # It must be on the disk before the mark of a lost one goes.
            self._disk = disk
            try:
                datadir.write_disk(self._data_dir, disk)
            except OSError as error:
                log.warning("its next start will ask again whether it lacks a change: %s", error)


@lru_cache(2)
def _digest(settings: SharedSettings) -> bytes:
    """Equal settings have one digest, even if one has 35 where the other was read back as 35.0.

    That holds between releases too. A struct's own encoding changes with its number of fields, even unused.
    """
    typed = msgspec.msgpack.decode(msgspec.msgpack.encode(settings), type=SharedSettings)
    return hashlib.sha256(msgspec.msgpack.encode(msgspec.to_builtins(typed, order="deterministic"))).digest()
