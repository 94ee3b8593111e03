# Check of the nodes' time

By a model tester who did not write the change. It covers G8 and 10.4, from commit 64c10f3, and took about 40 minutes on
three busy cores. The fixes below are the tester's own. A second model read the first one, and the change to `vicinal chaos`.

## The three failures of `vicinal chaos`

| Failure | Cause | Now |
|---|---|---|
| Exact results became partial after a jump of -25 s | The record is lost, but two causes give that on the virtual clock. A gateway that stalls through a jump and its correction sees neither, and files what was queued by its stamps. And the run's own sensors, when late, used the error in force at sending, which gave stamps that no clock had shown | With `stamped_by = "gateway"`, what waited in a stall is withheld if its stamp lies outside it. The run's sensors use the clock of the reading's moment |
| Gateways took 2.5 cores for 14 s at a step | A jump costs each about 0.1 s. In a profile, 40% imputes the windows that the steps cut, 11% renames files, and 10% asks the nodes | A clock that is known to be wrong skips the quick retries. The rest stays: 800 gateways that jump need more than three cores |
| Two closes had no correction | Not the clocks. In a backlog, one gateway with a real loud event came before its neighbours, so screening took it for a bad update | That doubt now needs most of the neighbours to have been heard. Another tester made that fix |

| Run, with faults of clocks | Result |
|---|---|
| 64 gateways, beside the scripts | Stopped before its first fault, as the cores were full |
| 800 gateways, seed 3354, two of `clocks-jump` | Failed once: one node's status did not tell of a jump, most likely as it took over 2 s. No result was revised wrongly. Worst wait 13.6 s |
| 200 gateways, seed 52817, 10 faults | Passed. Worst wait 3.2 s |
| 800 gateways, seed 3354, the author's four kinds, 6 faults | **Failed.** None of the three failures came back, and the worst wait was 14.1 s. But 624 times a `dark` alert had "vanished from its page". The one that was traced closed after the last full listing, and 406 corrections then filled the first page. The check takes an alert that no read saw end for open, so it seems to be the check's error. The recorder now lists all pages once more after its other reads have stopped; the check is unchanged |

## On real nodes

Three nodes and four gateways, with each window of one sensor compared with what it read:

- A mute, an edit and a recut in a boot leap of a day, then `time accept` and `apply`.
- Two nodes killed as the entry reached them, and back after 6 and 31 s.
- All nodes stopped by a signal for 20 s. Jumps of -25 s, 7 s and a day with a node down. A step accepted with a node down.
- A site of c7dd648 with one of its own retractions, upgraded with its gateways left behind, then a jump, a boot leap and a retraction.

## Found and fixed

| Fault | Test |
|---|---|
| A stalled gateway misdated the readings of a jump | `test_leaps.py`: `…began_and_ended_in_a_stall_are_withheld` |
| A reading that was handed over after its jump was named as dropped, though it was kept | `test_leaps.py`: `…is_not_named_as_dropped` |
| A sensor that was added in a leap began on the nodes at the correction, but its gateway dropped its readings for the leap's length. `status` was healthy | `test_scheduling.py`: `gateways_are_told_again…` |
| A block that was built across a retraction left a vote in the future, and `status` unhealthy until then | `test_clock_waits.py`: `…gets_no_vote`, and every simulated schedule |
| A live test still expected the nodes to retract by themselves | Restated, as below |

## Scripts

Of `core/` and `leads/`, 23 of 25 passed. `raised-lateness-republishes-deleted-windows` is inconclusive, as on c7dd648.
`backlog-starves-fresh-late-data` ran out of time in its set-up with four jobs, and passed when run again by itself.
`readyz-succeeds-on-a-cut-off-node` passed. `readyz-lets-a-rolling-reimage-erase-history` was stopped in its set-up, for lack of time.

| Script that needs a leap to be followed | Replacing test |
|---|---|
| `change-in-a-leap-blocks-all-changes`, `latest-sticks-to-retracted-window` | `tests/node/test_clocks.py::test_a_site_that_published_the_future…`, which boots in the leap. On overloaded cores it passed five of six times. In the sixth, the command that is to be refused heard no node at all, so the test now gives that command again. Nobody else has read it |
| `leap-loses-acknowledged-readings` | `test_leaps.py::test_the_readings_of_a_jump_get_their_true_time…`. `clocks-jump` is not enough, as it lets a gateway withhold |
| `late-retraction-erases-acknowledged-reports` | `Episodes.late_entry` |

The changes to `test_clock_simulation.py` and `test_clock_waits.py` were read, and so was `test_ready.py`. They are as strict.
Those to `test_clock.py` and `test_timekeeper.py` were not read. Only A rows are still marked xfail.

## Left open

- A jump that begins and ends while a gateway is stalled or down still misdates readings if their stamps fall within the
  stall, or without `stamped_by = "gateway"`. The kernel could tell a running process of it, but no test may set the clock.
- If readings are over 1.25 s late at a jump of under a minute, some wait for `vicinal release`.
- In a step back, a sensor's rightly stamped backlog can share stamps with its live readings. One of each pair is dropped, and named.
- A `dark` alert cleared with "0% of readings heard", 20 s after a run's sensors had stopped.
- A mute that was made in a leap keeps its wrong end.
