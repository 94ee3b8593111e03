# A fourth reading: regressions in the last fixes

By a model that wrote none of the changes from 2aa65bc0 to 5c3f3297. Its own mend, b2086870, has had no second reader here. Tests are in `tests/`.
Most of what it found was then mended: [the last section](#what-followed) has the present state.

## What it found

| Find | Test | State |
|---|---|---|
| **A reading counts twice** if a cluster gives it to a hub later than any before, just after that hub reconnects or restarts. The hub stopped waiting before its twin could show that it lacked the message | `hub/test_agreement.py::…later_than_any_before…` | Mended (b2086870) |
| **A steady sensor's message counts twice** on such a cluster, beside a restart or a cut | `hub/test_agreement.py`, two expected failures | Open |
| **A version gets a second value** after a restore and `apply --lost`. On real nodes, an exact version 1 came back as a partial version 1. `apply` also asked to wait for the node that it had given up | `node/test_site_loss.py::…a_replica_is_given_up` | Mended (5c3f3297) |
| **MQTT messages that await an edit are lost** with both disks in turn, though each hub is safe to stop. Twins copy only held posts | `hub/test_inputs.py::…outlives_both_disks…` | Open |
| **A restamped copy counts twice** if a hub is killed as the original comes, with no cut | Only the cut has a test | Open |
| A burst at one of two twins that are apart lowers `observed`, since the report with more readings wins. That fits [the ledger's failure](../archive-delays.md), but may not be its cause | `hub/test_twins.py::…lowers_no_results_periods` | Open |
| On a cluster, `uncounted.csv` gets readings that did count. All 40 schedules had some | None | Open. It is a false alarm, but such a reading counts twice if it is sent again |

## The other risky changes

| Change | Verdict |
|---|---|
| An ended alert's opening (063cb3be) | No alert went untold in nine stories. A webhook that was down gets only the ending if no node in reach has receipts, where it got the opening too. A node that is cut off tells an ended alert after a later one, though `docs/alerts.md` promises their order |
| A revised district's room (f5ad095b) | Read only. Each silent sensor keeps its own bound or the whole source, and those add, so the cap is no narrower than the stated event. It depends only on the block |
| A build that gives up estimates (6dc56a39) | Read only. Replicas may build different blocks, as under `overloaded` before, and one is chosen. Alerts take the path of such a window too |
| A lost replica's gateways (79473ee0, baca9ffa) | Read only. The wait has its old limits, but one stranded gateway now starts it |
| Evicted blocks (f6d8529e) | Read only. Fetching now runs beside eviction and expiry. No test has a span expire during its fetch |
| Conditions for products (eae4cb32) | Read in full, and no change of behaviour was found. A NaN or infinity in a term that is left out no longer spreads |
| The floor of a given-up seat (5c3f3297) | Read only, and no fault was found. `floors.pml` has no heirs, and no test has a spare take the seat |

## Changed tests

`docs/guarantees.md` is unchanged. Checkers and faults changed only in eae4cb32.

| Change | Verdict |
|---|---|
| `simulation/test_whole.py` (0e0addbc) | Stricter: over 20 due alerts, for over 3. Its seed and size were chosen to reach that count |
| `archive/test_delays.py`: 20 s beyond `quiet_s`, for 12 (5ecc5648) | **A wider limit,** and justified: the first form made no other cells, and passed on the old code. That code takes 73 s, and the limit is 28 |
| `hub/test_inputs.py`: "both wiped in turn" (bb0d08c6) | **Weaker than its name.** It leaves out the second wipe for MQTT, which hid the loss above |
| `validated/test_readers.py`; `web/test_device_checks.py` (c124dab7) | Stricter. pandas replaces the sums by hand, and more readers are checked |
| `node/test_site_loss.py` (257de736, 5c3f3297); `desk/test_clerk.py`; `hub/test_templates.py`; `alerts/test_early.py` | Stricter |
| `alerts/test_chains.py`; `node/test_loading.py`; `hub/world.py`, `archive/keeper.py`, `lone.py` and other stand-ins | As strict. They follow new names and signatures |
| Seven expected failures are gone: three on a cluster's order, a restamped copy, a new kind, an ended alert, and a revised district's width | Mended. Each keeps its assertions |

## Lines that became limits

| Line | Verdict |
|---|---|
| A `restated` opening comes again | Accepted. Both cases run, and the nodes in reach have the same disks |
| An undated message passes for a steady sensor's next | Accepted: the hub's inputs are equal. But only the harmless case runs, and in both tests the twin is gone. It did not cover the two double counts above |

## Runs

Schedules are on a virtual clock, with throwaway scripts. The reader's first mend waited longer after every gap. It **failed** seeds 3 and 11 of `hub/test_agreement.py`, with three hubs, and was dropped.

| Run | Commit | Result |
|---|---|---|
| Few values, a broker with one order, four faults each | 0334b053; 2aa65bc0 | 68 and 67 schedules passed |
| Distinct values on a cluster | 0334b053 | Of 40, none counted too many. One withheld a reading, and named it |
| Few values on a cluster | 0334b053 | **One of 52 counted too many.** Others withheld up to a tenth, and named them |
| Two to four equal messages on a cluster, at most one fault | 0334b053 | **29 of 914 counted too many,** and 7 of 482 with the first mend |
| More seeds of `hub/test_agreement.py`'s faults | 42eeed5f; with b2086870's mend | 84 and 34 passed |
| A copy and its original, at most one fault, no cut | 1452ff39 | **One of 433 counted twice** |
| A missed edit's new kind, four faults each | c7f66195 | **At least 28 of 201 lost values.** Each of those had a wiped disk. Two also lost posts. Those were not traced, and the simulation lacks the real hub's wait for a confirmed list |
| `apply --lost` after a restore, on real nodes | 0334b053 to 2333b0cb | **No floor,** in four of four |
| The whole simulation with outages, seeds 77001 and 77002; three live tests of hubs | 62ce5fd1 | Passed |

## What followed

Read up to fdcc1e91. The only run was of equal messages on a cluster: none of 226 new schedules counted too many.

| Change | Verdict |
|---|---|
| A steady sensor's messages (bec164ba, f30ce68d) | Mended. Both tests are stricter, and demand the exact count |
| Messages that await an edit (071efbb5) | The test is as strict, and passes as the hub is now unsafe to stop. Twins still copy none, so two disks that fail in turn lose them. With no ticks it is an expected failure |
| `observed` (0de4f761) | Partly mended. The burst's test is as strict. Four periods, and a pole gateway, are expected failures |
| A new limit: `observed` falls if a sensor proves fast | Accepted. Its test's first three readings are the harmless case |
| The limit of an undated message gains "or behind" | **Not checked.** This reader found no test or entry that names such a twin |

That leaves four expected failures for wrong answers and losses, each with a line in the known issues. The line on `uncounted.csv` has no failing test.
