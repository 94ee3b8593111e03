"""The acceptor's rules for one serial of one window: single-decree Paxos (Lamport, 2001).

Each returns the next vote and the reply. The vote must be on disk before the reply leaves.
"""

from vicinal.replication.messages import Done, Nack, Promise
from vicinal.replication.store import Ballot, Value, Vote


def on_prepare(vote: Vote, ballot: Ballot) -> tuple[Vote, Promise | Nack]:
    if ballot < vote.promised:
        return vote, Nack(vote.promised)
    promised = Vote(vote.window, vote.serial, ballot, vote.accepted, vote.value)
    return promised, Promise(vote.accepted, vote.value)


def on_accept(vote: Vote, ballot: Ballot, value: Value) -> tuple[Vote, Done | Nack]:
    if ballot < vote.promised:
        return vote, Nack(vote.promised)
    return Vote(vote.window, vote.serial, ballot, ballot, value), Done()


def merged(ours: Vote, theirs: Vote) -> Vote:
    """What a replica that may have forgotten its vote takes over from a peer's.

    A proposer syncs its own vote before it asks for another, so whatever we once promised or accepted
    is still on the proposer's disk, or has been overtaken there.
    """
    latest = max(ours, theirs, key=lambda vote: vote.accepted)
    return Vote(ours.window, ours.serial, max(ours.promised, theirs.promised), latest.accepted, latest.value)


def value_to_propose(promises: list[Promise], own: Value) -> Value:
    """A value that may already be chosen goes first. Ours waits for the next serial."""
    return max(promises, key=lambda promise: promise.accepted).value or own
