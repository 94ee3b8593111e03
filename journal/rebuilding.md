# Rebuilding a cell from one survivor

## The problem

A move needs two survivors. With two replicas gone, the only way on was to start them again on empty disks. The cell then gave
versions that readers had already seen to other values. On a small site those two nodes are also most of the registrars, so no
change could be decided.

## Versions

| Option | Trouble |
|---|---|
| Retract the recent windows, as after wrong clocks | It deletes what the survivor has, and late data may have revised any window of 35 days |
| Publish every window again at once | 300,000 blocks for each cell, nearly all unchanged |
| Add a constant to the serial that a builder has | Two builders with different predecessors would use different Paxos instances, so both could win |
| **The next block of an earlier window takes one fixed, high serial** | Built. It costs nothing for a window that is never revised |

So a result that the survivor had missed goes back until its report comes again. Until then an hour or a day could also repeat a summed
version with another value. The manual puts this outside the guarantees.

Gateways send all that they still have. The survivor's newest window would give a shorter period, but it says nothing of the revisions that
it missed, or of whether its own disk is old.

## Deciding without registrars

If fewer than a write quorum are left, the operator's signature decides. Every other node must answer, so none holds a configuration
that the operator lacks, and a value that any of them had accepted is taken first.

Revoking the lost nodes' credentials looked like the stronger fence, and was dropped. A revoked pair could not learn that it had been
replaced, and would go on publishing to any reader that it had.

## Evidence

The first run on real nodes rebuilt the cell, and then stayed unhealthy: the check for lost disks blamed the two empty heirs, and
the survivor for the reports that it had missed. Both are now known to be the loss that the operator has accepted.

`rebuild.pml` has no violation with four restarts (17.5 million states), and each of five removals fails. It leaves out two lost nodes that
run on together, which nothing can stop. 200 simulated schedules, with restarts during the copy, had no violation.
