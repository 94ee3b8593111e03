# Tests that fail by chance

Two full runs had each failed on one live test. A model read the tests that use real time or real processes. It then ran
most of the live ones once on five crowded cores, with a preloaded library that put midnight UTC inside each test, and
most of the others that read the clock at 00:20 UTC, ten weeks ahead.

| Cause | Found by | Change |
|---|---|---|
| Tests with deadlines began beside 13 tests of old releases, each with about 12 processes | Running | On 12 cores or more, `.ci/run` runs them first, with six cores each |
| The starved core was one to which the bench pins a node | Reading | It is the first core |
| Outage messages were dated at collection, and expired if their test ran an hour later | The later date | A fixed clock |
| Alert tests took their windows from the clock, and ids depend on the phase | Reading | A fixed time, except with Alertmanager |
| Hypothesis had a deadline and new examples unless `CI` was set | Running | Its `ci` profile everywhere |
| A killed node's busy child could write to a folder that was being deleted | Reading | Children are killed and awaited |
| The first open alerts were taken for all of them | Reading | A wait for every district |
| Two history reads needed a peer's first worker to start within 2.5 s, or got 503 | Running | [A bug](bugs/history-hangs-after-a-start.md), since fixed |
| `vicinal init` chose ports outside the worker's share | Reading | It keeps to the share |
| Growth of the table of interned strings could count as a site's memory | Reading | Nothing is interned while measuring |

A starved upgrade also showed a fault of the product: upgraded nodes raised a false `dark` alert for a cell on old nodes.

Wrong guesses: the estimator's draws are seeded by the window, but over 11 start times the bench's lowest coverage stayed
between 98.9% and 99.2%, against a limit of 93%. Five simulations gave equal verdicts under two hash seeds. No failure was
traced to midnight.

## What remains

No limit was loosened, so tests marked `loaded` still fail when their nodes are starved. The reader in
`tests/node/changing.py` counts a silence of 0.8 s as a refusal. `tests/chaos/test_rolls.py` has failed on two cores: six
nodes' first history reads took over 8 s, and the upgrade began too late to leave time for the second roll. On five shared
cores it broke no promise, but again had no time for that roll, which had to begin within 66 s. So that test
had a lead-in of 50 s, and ran for three minutes in place of two, until [the cause](bugs/history-hangs-after-a-start.md) was fixed.

## The bench's stall

The test of a stall asserted that some result was revised. In its 16 windows, the late gateway's whole silence lay inside the stall, so its
reports raced the first estimates. It now has 36, and the silence outlasts the stall at both ends. Five of its next eight runs on busy cores failed
for another reason: the readers called a history wrong if it was empty 1.5 s after the first close, and they timed the lead-in's windows.
They now allow the first measured window its 15 s. Ten of ten runs then passed.

## A plan adopted late

A test kills a recut's proposer, and once did so just as the plan was chosen. The survivors adopted it 8 s later, and published every window under the right plan.
But the test went by the operator's folder, which had not heard of it. It now waits for the windows in any cell, and checks their plans at its end.

A further, partial reading by models found four races in `test_edits.py` and `test_clocks.py`, which took a window for exact or an outage for saved too soon.
Another model read those fixes, and found them as strict. The alerts' live test still needs single reads to succeed after a kill, so starved nodes may fail it.

## Three that failed on 0.4.0.dev3

| Test | Cause | Change |
|---|---|---|
| `datagrams/test_server.py`, many callers | A burst test's server answered closed ports, which this test's unconnected sockets had since been given | The callers are connected. As root, each worker has a network namespace of its own, so no other worker's datagram or port can reach it |
| `archive/test_lost_changes.py`, the store down | It compared two messages that held the real disk's free space | The rig fixes that figure |
| `hub/test_nodes.py`, no sign of a lost disk | The test was wrong, by reading. A batch has a schedule only after a receipt with `STORED`. The site has three cells, so one can store its reports while another asks for a second try, and that try rightly has a schedule. 24 runs on crowded cores did not show it again | It asserts that no batch has one before the first such receipt, and every batch after |

Those 24 runs, at a load of 120, **failed** three times in other ways. One single post got no receipt, and is now repeated like the test's others. Twice a killed node's children had not ended after 90 s, which was not traced.

Ports had four schemes, and now all come from `tests/ports.py`. A failure is named at once, and its output kept in `build/failures/`.

## The slow test that had no name

One slow test had failed near the end of a run on a crowded host, and its name was never printed. The likely one is the simulation of alerts,
`test_every_due_alert_is_told_on_time_and_corrected_while_the_majority_comes_and_goes`, which had just grown to 88 windows. On shared cores it took
565 s in one run, and in the next it **failed** by pytest's limit of 600 s. No other slow test took over 101 s. All of its deadlines are on the
virtual clock, so that limit only ends a run that hangs, and is now 2,400 s for this test. Its seed, faults and checks are unchanged.
