# Checking hubs' watermarks

A model tester, who did not write them, tried [the watermarks and deadlines](../hub-watermarks.md) on real processes.

## A country on one broker still fails when its hubs are short of CPU

100,000 devices, 24 windows, and two hubs with a third of a core each. The machine's 32 cores were shared with a run of all tests.

| Trigger | Result | Load average |
|---|---|---|
| The first readings come | Passed: no live sensor was estimated | 54 to 86 |
| A wiped hub returns, four times | **Failed.** None until the fourth return, then 21% to 98% in each of the last six windows. 54,920 results were not exact 20 s after the end | 67 to 87 |
| Five edits, beside the tester's other trials | **Failed.** Up to all in 12 of the last 13 windows. 302,400 results were not exact 20 s after the end | 40 to 94 |
| Five edits, alone | **Failed.** None until the last edits, then 12% to 100% in each of the last eight windows. All were exact at the end | 34 to 51 |

Only the last run was traced. Both hubs used nearly all their CPU even in calm windows, and fell behind the broker, by up to 21 and 41 s.
A hub that is over 5 s behind sends what it has and calls the window finished, so the watermark does not help. The cure is [a cheaper hub](../limits-plan.md).
Neither the controls nor the release were run on this machine that day. Nobody checked that the two unfinished runs' results became exact later.

## What else was tried

- **One find, fixed:** [a hub that was cut off from its twin ended the wait](../bugs/hub-without-its-twin-ends-the-wait.md).
- Hubs hung, died or lost their links at a close, twice with a node hung too, beside a silent district. All 63 windows came within 15 s, and every confirmed one ended exact.
  The worst took 10.1 s. With hubs of 0.4.0.dev3 it took 2.6 s, and with its nodes 3.2 s. Each was run once.
- Five simulated schedules that draw `large` had no violation: seeds 3, 5, 6, 8 and 12.

## Changed tests, by reading

| Test | Verdict |
|---|---|
| Two retractions, in `test_recovery.py` | As strict: the same assertion and 5 s, on eight seeds. A real node restarts as it now does |
| A hub's wait for its twin, removed from `test_arrivals.py` | Its replacement is stricter for new hubs. Nothing tests that grace for hubs of 0.4.0.dev3, which have lost it |
| `tests/hub/test_nodes.py` | As strict. A node that is warming up does turn an empty batch away |
| `test_routing_table.py`, `test_parts.py`, `test_uplink.py` | As strict. The last now checks an unfinished window's watermark on the one node that holds its cell |
| `Shape.of` | It only adds a draw, and no test calls it |

## Leads

- Alerts, verdicts and the CAP feed now share the limit of 24 renders, so a crowd of large reads could get them a 503. By reading.
- Not tried: gateways and hubs in one cell, many alerts, dead cells, and the order of a hub's late work.
