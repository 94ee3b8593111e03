# The last checks of level 4

Testers are models. All ran on one 32-core machine, side by side on their own cores, so **none had an idle machine.** Source changed after most of them: in hubs, in places' verdicts, in the sender of alerts, in `apply` and in the desk.

| Check | Commit | Result |
|---|---|---|
| Outside scripts of earlier bugs, groups 101 to 213 | 14a5c456 | 131 of 131. Their controls were not run |
| The models, and 2,000 fresh schedules of the protocol, with 24,819 faults | a4222728 | No violation |
| [The whole accuracy campaign](../released-event.md) | abba2212 | 330 of 330 cities and 100 of 100 countries keep the promise. Seven miss for a kind and scope, and ec1130d2 holds three of those |
| [A tester's ledger under faults, and the upgrade from ec1130d2](ledger-and-upgrade.md) | be1baf42 | **Both failed, twice:** late data for evicted hours took two to four minutes. Nothing was lost or wrong |
| `chaos --devices 50000 --minutes 7 --seed 1`, on six cores | 14a5c456 | Passed, with 20 faults. [Four earlier runs](../hubs.md) on shared cores failed or gave no verdict |
| `chaos --gateways 800 --minutes 20`, on five or six cores | a4222728 | See below. It is well short of 300 faults |
| Installs from a wheel and from a git URL, with and without a compiler | 8c85b0e4 | All four ran the README's city |
| A model with only the manual took 12,000 devices and a broker to an alert | 8c85b0e4 | Done, and also edits by row, spots, open data and the desk. It met one false message, since mended |
| `make demo` on two cores | df322b99 | It showed its estimates, its alert and the replacements, and was stopped after 150 s |

## Chaos at 800 gateways

None lost a report, gave a wrong value or sent a result's version back. The old seeds now draw another workload than when they first failed.

| Seed | Faults | Verdict |
|---|---|---|
| 15001 | 47 | **Failed.** One window took 16.1 s, in a jump of the gateways' clocks, with six late messages. Five alerts for missed windows were late. Three openings [came again after their all-clear](../history-check.md), which ad55db52 narrows but does not end |
| 13003 `--cells 3 --mixed` | 5 | **Failed,** and stopped at a node that did not recover in 90 s. Its cores were saturated, and shared at first. Nodes gave no status before any fault, and one window took 161 s. Not traced |
| 15002 | 51 | **Failed.** Two nodes took 15.1 s for a window, in a jump of all clocks. Two alerts for missed windows were 3 and 5 s late |

## The suite

- At 316eedc9, three tests failed. A helper had moved out of a test file, and lost the message of its assertion.
- At 3341fba5, 24 failed, at a load of up to 160. Nine needed a change that was not about timing: four for the new reads of points, two for the wider bounds, two stubs or texts, and a hub's false notice. Two had races, now closed. The rest pass unchanged, and are put down to the load. Four of those were timed beside 65592de6.
- The whole suite takes about 195 core-minutes, so no tuning fits it into 30 minutes on two cores. `make test` now leaves out the long tests, which `make test-all` and CI run.
- **E16 stays eased.** Its schedule now has 8 due alerts. Three times its faults in 66 windows gave 18 and 21 on seeds 2 and 3, and both passed, at 3 core-minutes each.
