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

## Moves

A move of any of the cell's replicas drops all tokens, and also the trust that one has already given. Otherwise a replica on an old disk
could redeem at a holder that had been replaced unawares, and keep that trust after fetching the move. This was reasoned, not modelled.
The cost is that an automatic replacement, after a patch run, hides older results again until the survivors have caught up.

## Checks

| Check | Result |
|---|---|
| `stop.pml`, with 3 restarts and 2 tokens | No violation for votes, reports or reads, in 13, 1.4 and 2.0 million states. Each of 10 removals fails |
| `python -m verification.simulation --stops --schedules 500` | No violation in 1,215 clean stops, most with swapped disks. Each of 3 removals fails |

The simulation did not catch the removal of the digest in 100 schedules, so that rule has a story of its own among the tests.
