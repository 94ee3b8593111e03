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

That alone was a wrong answer. A result that the survivor had missed went back until its report came again, or for ever, and an hour could
repeat a summed version with another value. The survivor cannot know which windows those are.

| Option | Trouble |
|---|---|
| Refuse old windows until the gateways have sent again | A dead gateway never does, and spools hold only 6 hours |
| Refuse each until it has been published again, raised | One rule would cover every reader. But history is away for hours, evicted hours come back to the disks, and the feed sends 35 days |
| Raise all the cell's future windows too | It would also outrank lost nodes that run on. But version 1 would never again mean "as first published", which the alerts rely on |
| **Readers add the floor to any version that is not above it** | Built. It equals what a revision stores, so a block can be raised at any later time and no reader sees it |

The readers are `Entry`, series, tallies and the blocks for export. The archive is read by other programs, so a span is raised by Paxos before it is
uploaded again. A window that the survivor lacks has no version to raise, so reads that touch it are refused until it is filled in.

A test with two rebuilds found that the fast path for the newest results kept its old floor. A live test failed two times in three, as the store still had the survivor's
generation beside a later one by the lost nodes. That counted as uploaded, so the archive kept values that the nodes no longer served. It no longer does.

## Lost nodes that return together

With four or more registrars, the start read already stops them. With three, no design can. Take two histories. In one, both were off while the cell
was rebuilt. In the other, both were off while the third node died. Their disks, clocks and messages are the same in both, as long as they hear nobody who has
heard of the rebuild. In the second they must publish within 30 s. A lease or an outside witness would end that promise, or be a fourth registrar.
A gateway that has heard of the rebuild no longer calls them. `test_rebuild_simulation.py` shows both cases.

## Resending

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

`rebuild.pml` has no violation of votes or reads, and each of seven removals fails. It leaves out two lost nodes that
run on together, which nothing can stop. 200 simulated schedules, with restarts during the copy, had no violation.
