# The last checks of level 4

Testers are models. The checks ran twice. The last ones shared a 32-core machine only with each other, and it was mostly 20 to 60% idle. **It was full for some minutes** of seeds 27002 and 27003, and of the outside scripts.
No source changed after 585cb4c0. Between 9cc9e430 and that, hubs changed, and so did what a new cell's replicas claim to have lost.

| Check | Commit | Result |
|---|---|---|
| Outside scripts of earlier bugs, groups 101 to 213 | 51cd434f | 131 of 131, and 131 of 131 controls |
| The models | 2aa65bc0 | No violation. None has changed since, and `floors.pml` has no heirs |
| 2,000 fresh schedules of the protocol, from 27000000 | 94e1d8cc | No violation, in 24,081 faults |
| 25 fresh schedules of the whole simulation, from 2700000 | 51cd434f | **2700002 failed.** See below |
| [The whole accuracy campaign](../faint-smoke.md#the-whole-campaign) | a3d32339 | Every run keeps the promise. Of 50 fresh fires, 47 hold for each kind and scope, and ec1130d2 holds 49 |
| [The ledger under faults](ledger-and-upgrade.md), seed 7401 | 585cb4c0 | Passed, with 91 faults and 30 edits. It had [failed on earlier code](../archive-delays.md) |
| The upgrade from ec1130d2, seed 7402 | 585cb4c0 | Passed, with 33 faults, 19 edits and both restores |
| `chaos --devices 50000 --minutes 7 --seed 1` | 51cd434f | Passed, with 21 faults and a worst wait of 5.9 s |
| `chaos --gateways 800 --minutes 20`, six seeds | Below | 318 faults. **Two failed** |
| [The national trial](../where-the-time-goes.md) | 74209f76 | No promise was broken. The worst wait was 12.3 s, for a target of 8 |
| [The main job](../timings-of-level-4.md), against ec1130d2 and 11cb09f | 74209f76 | No promise was broken. One run of the storm, at 7ef59a3c, **failed** |
| Installs from a wheel and from a git URL, with and without a compiler | 51cd434f | All four ran the README's city |
| `make test` in a fresh clone, on two cores | 51cd434f | Passed in 26 minutes, with the install |
| `make demo` in a fresh clone, on two cores | | It showed its estimates and their replacements, and was stopped after 170 s. A first try had no network for its install |
| The three new live tests of floors, ten times on busy cores | 51cd434f | Passed |

## Chaos at 800 gateways

None lost a report, gave a wrong value, sent a version back or had a late window.

| Seed | Commit | Faults | Worst wait | Verdict |
|---|---|---|---|---|
| 13003 `--cells 3 --mixed` | 9cc9e430 | 48 | 8.0 s | **Failed.** In `fast-clock-one-down`, n2 was down and n1 wiped. A warning and an opening came after 30.6 s, once n2 was back and n1 had caught up. Six all-clears were late too, and the three that are listed by up to 2.6 s. Why they waited is not traced |
| 15001 | 9cc9e430 | 55 | 5.5 s | **Failed.** Four alerts for a missed window were late, and the three that are listed by 0.5 s. A stall was followed at once by a blackout |
| 15002 | 9cc9e430 | 55 | 6.2 s | Passed |
| 27001 | 9cc9e430 | 52 | 7.7 s | Passed |
| 27002 | 51cd434f | 54 | 6.5 s | Passed |
| 27003 | 51cd434f | 54 | 5.6 s | Passed |

Neither failure has a test of its own.

## Seed 2700002

A node logged that no estimate of humidity was finite. A replay showed one target, never heard, with no mean and no variance, some windows after the node had restarted.
Its result is unknown, with the reason `failed`, and no promise was broken. Why the fit had nothing for it is not traced, and it has no test.

## The suite

At 5c3f3297 one test **failed,** by a [regression that is mended](../site-loss.md#an-edit-before-the-floor). That run took 26 minutes, as the longest test began last. It now begins first.

## The first time

All ran on one 32-core machine, side by side on their own cores, so **none had an idle machine.** Source changed after most of them: in hubs, in places' verdicts, in the sender of alerts, in `apply` and in the desk.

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

### Chaos at 800 gateways

None lost a report, gave a wrong value or sent a result's version back. The old seeds now draw another workload than when they first failed.

| Seed | Faults | Verdict |
|---|---|---|
| 15001 | 47 | **Failed.** One window took 16.1 s, in a jump of the gateways' clocks, with six late messages. Five alerts for missed windows were late. Three openings [came again after their all-clear](../history-check.md), which ad55db52 narrows but does not end |
| 13003 `--cells 3 --mixed` | 5 | **Failed,** and stopped at a node that did not recover in 90 s. Its cores were saturated, and shared at first. Nodes gave no status before any fault, and one window took 161 s. Not traced |
| 15002 | 51 | **Failed.** Two nodes took 15.1 s for a window, in a jump of all clocks. Two alerts for missed windows were 3 and 5 s late |

The delays [are now traced](../late-in-chaos.md).

### The suite

- At 316eedc9, three tests failed. A helper had moved out of a test file, and lost the message of its assertion.
- At 3341fba5, 24 failed, at a load of up to 160. Nine needed a change that was not about timing: four for the new reads of points, two for the wider bounds, two stubs or texts, and a hub's false notice. Two had races, now closed. The rest pass unchanged, and are put down to the load. Four of those were timed beside 65592de6.
- The whole suite takes about 195 core-minutes, so no tuning fits it into 30 minutes on two cores. `make test` now leaves out the long tests, which `make test-all` and CI run.
- **E16 is undone.** Its schedule had shrunk to 8 due alerts. It now has four times the faults in 88 windows, and must have over 20, as the old seeds had. It has 33, and 47 corrections.
  Three times the faults kept every promise too, but gave 18, 21 and 19, so that form failed the new count once.
