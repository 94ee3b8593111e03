# Recovery since c27dbd8c, and the checks that changed

By a model tester who wrote none of these changes.

## Runs

The whole simulation, on fresh seeds. None showed a loss or a wrong value. The remainder of a seed by 6 gives its shape: 0, a spare and two cells; 1, the same and
`large`; 2, `Shape.of`; 3, two cells; 4, `large`; 5, a spare. Remainders 3 and 5 have 16 windows, and only `lose-two`, `fast-clock-one-down`, `kill-donor`,
`restore`, `empty-disk` and `restore-all`.

| Commit | Seeds | Result |
|---|---|---|
| a5678cf5 | 740100 to 740107 | **Three failed.** 740102 opened alerts a second time after `restore-all`. 740101 and 740104 are below |
| 8622b6b5, with the narrower floor | 740102, and 113 with `large`, a spare and two cells | Both pass |
| | 740101 and 740104 | **Both fail as before** |
| | 740203 to 740221 | **740212, 740215 and 740221 failed,** as below. The 12 that are not `large` pass |
| | `large`, with `pause` and `kill` in turn (740301 to 740303), or `block-some-datagrams` and `pause` (740304, 740305) | Pass. Worst wait 1.9 s |
| f638c1e8 | 740402 to 740429, those with remainders 2, 3 and 5 | All 15 pass |
| c27dbd8c, given the same patience | 740301 to 740303, with the same faults | Pass. Worst wait 4.1 s |

The protocol's simulation had no failure in 200 schedules from 7401000 at a5678cf5. Nor had it at 8622b6b5, in 60 each from 7402000 of all seven suites.

## Open: a large site publishes before some gateways have failed over

Five of ten fresh `large` seeds with drawn faults break the limit of 0.1% on needless estimates. A gateway's first replica dies, stops or pauses, and its next
try comes after the nodes have stopped waiting. Its window is first estimated and then revised, so this is a delay.

| Seed | Fault | The next try, in s after the close | Worst wait in that kind of fault |
|---|---|---|---|
| 740101 | `replaced-returns` | 7.0 | 2.5 |
| 740104 | `pause` | 3.0 | 1.9 |
| 740212 | `kill-in-catch-up`, `stop` | 2.1 | 2.1, 1.8 |
| 740215 | `replaced-returns` | 2.3 or 3.1 | 2.5 |
| 740221 | `replaced-returns` | Not traced | |

The likely cause is that nodes wait for a datagram's usual hedge, 1.5 s. A gateway takes 3 s if it has fallen back to HTTPS, and longer than 1.5 s if its receipts were slow or its send budget
is spent. Once the others have hedged, it no longer stands out as a broken path, for which c27dbd8c waited. That is not proved: mixing the two transports on purpose did not
reproduce it. c27dbd8c has no datagrams, so these seeds cannot run there. Treat it as a regression.

## Promises

| Change in `docs/guarantees.md` | Verdict |
|---|---|
| A new limit: a source that ends in a step (2e6e73f6) | **A known issue became a limit, and nothing was mended.** The page already left out such a step, and it now has a twin. The old flat case misses at both commits, and holds at half strength |
| "Takes two minutes or more to grow" became "grows no faster than evenly" (2e6e73f6) | **Narrower.** It leaves out a source that takes two minutes but rises fastest at first. One that rose as a square root held at both commits, after 30 and 60 s |
| A loud event, however sudden | Stronger, and tested |
| Versions after lost disks (34d72d19, 0ea4106a) | Stronger than at c27dbd8c, though less so than 34d72d19 claimed |
| Reports of a clean stop's gap are acknowledged (22b0574b) | Stronger. `test_tokens.py` now asserts the opposite, with two copies and later publication. `stop.pml` with `DATA=2` and three restarts has no violation in 1.0 million states |

## Tests and checkers

| Change | Verdict |
|---|---|
| `test_source_shapes.py` loses two expected failures (2e6e73f6) | The flat and the sudden smoke **still miss.** `test_limits.py` now asserts that such cases miss, and that their inputs are a calm day's. The rest is stricter |
| The checker takes floors off after `restore-all` (34d72d19, c031dbed) | Looser where the product changed: a raise needs no cause and no entry in the feed, as `docs/healing.md` says of rebuilds. Shown versions still may not go back, and a floor with no restore still fails. c031dbed is right, since a period's base is no floor |
| The hubs' ledger allows a partial window (74282d80) | **Looser, after a failing run, but right:** only where the device left a gap, and only with its readings' mean. Refused readings are judged more strictly |
| A gap is judged by spacing (94df7016) | Right for the generator's steady devices. It no longer excuses three readings beside four, and now excuses a gap that the count hid. With jitter it would excuse most windows |
| `floors.pml` (0ea4106a) | Narrowed with the design. It loses two removals, though the code still waits for its peers' floors |
| Places' tests (31a76892) | Not eased: a renamed argument, and one new test |
| Stand-ins (bcdaa2b4) | No assertion changes |
| The bench's stall is 23 s in its test (dfc8c5e5) | **A fault test's timing was changed.** The fault is harder, and the limit on recovery is the same. `wait_max_s > 20` only shows that it struck |
| Two tests of refusing reads are deleted | Their rule is gone. `test_fairness.py` tests the new one |
| `test_history.py` has 720 GB for 432 | A real cost: the cache is planned at 5 bytes a value, not 3 |
| `archive/test_live.py` waits for `/readyz?rollout=true` | Gentler, as a rollout is |
| The whole simulation draws four kinds of datagram faults | Stricter, but an old seed now draws other faults |
| `test_orders.py` runs `apply` before it waits for the catch-up (b1b66ba1) | It follows a real change: restored nodes no longer call themselves caught up before `apply`. The data is judged as before, and `status` must now ask for `apply`. It passed once here |
| All others | Follow packs and new names, or add cases |
