# Races in tests that run in real time

A model read most of the live tests of nodes, and those of alerts, outages, the archive and chaos. It searched all tests for ports, sleeps, and asserts that follow
a wait. The live tests of gateways, the map, the chart and old releases were only searched. [Another model](changed-tests.md) read the changes.

| Race | Found by | Change |
|---|---|---|
| Two runs of the tests on one machine had the same shares of ports | Reading | A worker claims its share with a socket |
| If a link port was taken, the next was in another worker's share | Reading | It keeps to the share |
| The archive's tests of rebuilding and eviction waited for a window exactly 5 s old, which a node that lags never has | Reading | They wait for five blocks |
| A test of withdrawals waited for one, and asserted two | `make test` | It waits for both |
| The API's rig starts a worker at first need, and `/readyz` then refused | `make test` | The rig waits out that one refusal |
| The alerts' live test took one 503 after a kill for an empty list | Reading | It allows the promised 5 s, and fails on any other error |
| A test of degraded reads failed if a node was silent for under a second | Reading | It asks again after a silence, and fails on any answer |
| The fuzzer of rows could start no thread. Allocators' arenas took 496 of its 512 MB of address space, and more on a busy core | `make test` | One arena. It then needs 49 MB, under the same cap |

No test that starts a server was found to fix its port. The sleeps that remain in live tests give something time *not* to happen, or pace the input.
The reader in `tests/node/changing.py` still counts a short silence as a refusal. The tests that assert on that are marked `loaded`.

## Failures with no record

The archive's test of rebuilding once failed at its start, 1 run of 10, while a second run of the tests had the same ports. The first and third rows can each do
that. On one core that also ran a site of eleven programs, while the host took a third of the machine, it failed at the same step, since no worker answered in 60 s.

That other site was the script in which [four nodes once were not healthy in 40 s](../start-read.md). It did not start there either.
Once the host was quiet, it passed eight times of eight at 5aac2f24, on one core that it shared with other tests. The first failure's cause stays unknown. A node that has published
one window late says for 60 s that it is overloaded, which outlasts that script's 40 s, so one late window at its recut would do it.

## On two cores

`make test` ran in a fresh clone of bcb80127, with a copied environment. In 73 minutes on two cores it ran 1,474 tests, and no live one failed. Those include the rolls, the
short chaos run, and the edits and recuts. It went on with one core, and was stopped after 6,044 tests. Its two failures are in the table above.
A fresh clone of 1a80009a then ran to the end on two cores, in 81 minutes: 8,272 passed, every live test among them, and **the fuzzer of rows failed,** as in the table.
A fresh clone of 6b1589bf took 97 minutes, on a machine whose other cores were saturated: 8,563 passed, and **`test_border.py` failed.**
Its two cells start cut off from each other. One took a border gateway's report first, so the other's three empty disks looked lost, and it rightly waited for a peer.
The test now begins each cell with its inner gateways. Its checks are the same.
`make demo` passed on one shared core, just before 60b5fe55.

## Deadlines beside all other tests

CI gives each test with deadlines six cores. Without that, at 1bf76c30, all of those passed once, among nine workers on 18 cores that
other work shared. At acd6ed7d, among 16 workers on 24 cores with a load of 80, **a read of `test_recuts.py` timed out.** So the two phases stay. d8a7d32b takes them out.
In that run `test_upkeep.py`'s replacement for a hung worker also did not publish in 60 s. It was probably starved, as in `test_starved.py`, but that is not shown.
