# The token of a clean stop

**Problem.** A starting replica cannot tell its own disk from an old copy, so it needed both peers before it voted on or served older
windows. With one node dead, a patch run hid all history until that node was replaced.

**Chosen.** At a clean stop the replica gets a token from one live peer. `replication/recovery/tokens.py` has the six rules.
With a node dead and the five others restarted, 0 of 10 older windows were served before, and 10 of 10 are now.

**Not built.** A pact between the two live replicas would also cover crashes and the gap, but it is much larger, and it makes
some other double faults wait longer. No token can cover the gap: meanwhile the replica may have published those windows from an empty
disk, together with the node that is now dead.

## The sixth rule

The design has replicas acknowledge reports only in closed windows that they are trusted with. Its model needed that because using a
token there *ended* the replica's time as the cell's one lost disk. For every replica, the rule would have ended the promise that late reports
are acknowledged after a crash with a peer down. So what is built is:

- A token never counts as catching up, in `status`, `/safe-to-stop` or moves. Spin and the simulation both fail without this.
- A replica that has used a token acknowledges only where it may vote. One with no token acknowledges as before.

**Given the first, the second seems needless.** Without it Spin finds no violation, with 4 restarts and 3 tokens in 54 million states.
It has a price: gateways keep the gap's reports, and offer them every 20 to 40 s until the third replica is back, which also delays their other
backlog by as much. Dropping it would delete `Withheld` and `PartlyAcknowledged`. That is for the owner to decide.

**It was dropped with [packs](packs.md).** The model now acknowledges everywhere, and a `Withheld` from a node of level 3 counts as stored.

## Moves

A replica on an old disk can redeem at a holder that has been replaced unawares. At first, any move therefore dropped all tokens and the trust
that they had given. So a spare that took a dead node's seat after a patch run hid all history again.

Only the *holder's* move needs to. While it keeps its seat, every catch-up of the owner includes it, and spends the token. Tokens are now also issued
and redeemed while a move waits for its source, and the heir copies the blocks meanwhile.

Closing the gap by itself, with a rebuild's floor on the gap's versions, would keep versions right. But it could lose a report that only the dead node has, so
that stays the operator's decision.

## Reads across the gap

A default history or a plain export got 503 for the sake of a few windows. Calling those unpublished would nearly always be true, but could take back what a reader
has seen. Starting after the gap would hide the history that the token had saved. So a read with no start goes around the gap, and names it. A chosen range, and CSV, which
can name nothing, are still whole or refused.

## Checks

| Check | Result |
|---|---|
| `stop.pml`, with 3 restarts and 2 tokens | No violation for votes, reports or reads, in 13, 1.4 and 2.0 million states. Each of 10 removals fails |
| `moves.pml`, with a token and 2 restarts | No violation for reports, in 27 million states. For reads none either, with only the owner restarting, and there the removal fails. Wider searches of votes and reads were stopped at 7 and 10 GB |
| `python -m verification.simulation --stops --schedules 500` | No violation in 1,215 clean stops, most with swapped disks. Each of 3 removals fails |

The simulation did not catch the removal of the digest in 100 schedules, so that rule has a story of its own among the tests.
