# A third reading: changed checks, promises and expected failures

By a model that wrote none of this. It read the changes from 65592de6 to 8c0429d9, and ran only the trial of places below. Tests are in `tests/`.
Most of what it found was then mended: [the last section](#what-followed) reads those changes, and says what is open.

## False all-clears at places

**0edf1ec5 sends `cleared` for a hazard that goes on, where ec1130d2 keeps the alert open.** In the trial no sensor is silent. Smoke over the whole town opens an alert at a school, and ends.
A bell of smoke stays on the school, which is at 70 µg/m³ under a rule of 55.5. The nearest sensor shows it by 10, 13, 16, 20 or 23 µg/m³. The towns and rules are those of
`places/test_alerts.py`, with 49 sensors on blocks of 128 or 400 m, 121 on 300 m, and 225 on 200 m. The cases were built to find this, so they give no rate.

| Code | Of 20 towns, get `cleared` | End `under` |
|---|---|---|
| ec1130d2 | 2 | 13 |
| 8c0429d9 | 17 | 16 |
| The same, if `_lenient` passes over no sensor | 4 | 13 |

In one, the three nearest sensors are up by 20, 13 and 11, the published bound reaches 114, and the verdict is `under`. There are two causes.

- `surface._lenient` passes over the hottest sensor wherever it stands, though the manual says "far from the place". The argument by rank takes the place for one more independent draw, which it is not beside that sensor.
- `Purpose.ENDING` is lenient at 0.99 with any number of sensors, and gives `cleared` once the verdict is `under` at 0.95. By the same argument, 49 sensors vouch for 96%.

So three sentences of the manual were untrue: that `cleared` means under at 99% confidence, that only the bound decides an all-clear, and that a rule judges a place by its own results.

## The guarantees, against ec1130d2

| Change | Verdict |
|---|---|
| A source or a loud event, "however sudden" | Stronger. The narrower words that an [earlier reader](recovery-and-eased-checks.md#promises) found are gone |
| Any step of the town, on windows of up to two minutes | Stronger. Longer windows have the old figure |
| Versions after lost disks; reports of a clean stop's gap | Stronger |
| Two new limits: an event that lowers readings, and a source on a place far from sensors | The same. The page left both out before. They are no longer listed as wrong answers, and nothing was mended |
| "In a large outage, those of the few sensors and places nearest to it may miss" | **Weaker in words, and the same in fact.** The release listed it as a known issue. The promise was always about a run |
| Hubs have a promise of their own | New. It is less than a node's: a 202 may rest on one disk, and the fault model does not name hubs |

No other sentence changed. The weaker all-clear above is in `docs/alerts.md`, to which the guarantees point.

**Unknown in a remote area where no sensor was heard (abba2212)** is justified. Such areas broke the promise for whole runs, and the promise asks for unknown where neighbours are too few. No scorer changed. But:

- A wider bound also kept the promise in all 60 of the author's runs. So this is a choice, and it takes the widest estimates out of a score. Scores must be compared on results that both versions estimate, with the share of unknowns beside them.
- The reason is altitude, and the rule applies to every kind.
- By reading only: a district with over a tenth of its sensors there stays unknown, and so loses its verdicts.

## Changed tests and checkers

| Change | Verdict |
|---|---|
| `backlog-on-narrow-links` (0512aa8e) | Stricter than any committed form: 256 kbit/s, every kind of read, and a least number of reads. Its first form was never committed, so it could not be compared. **It still fails with 40,000 sensors,** and no test in CI asks for it by name |
| `narrow-link`, divisors 4 and 8 for 16 and 32 (0512aa8e) | The same up to 5,000 sensors. **Eased from 20,000,** where the link is four times as wide. It followed no failure, but nothing shows that the test was wrong |
| `checkers/floors.py`, `points.py` | Stricter. Points' bounds are not held to the truth |
| `_follows_a_source` | Unchanged, with three more controls |
| `_edited_list` edits by rows on odd seeds | No check changed. But 13003, 13005 and 15001 are odd, so **a new run of those is not the workload that failed** |
| The hubs' ledger, `_is_short` | Stricter: a short window may not be exact. It may be partial only with its readings' mean |
| `hub/test_twins.py` as first committed (6b5eae85) | Three checks were loose: no stamps within 0.3 s of a close, a mean of fewer readings than were counted, and waits of 3.5 s. All are tightened. The one case that is still left out has an expected failure. Its clocks are never ahead while hubs fail in turn |
| `act_as_large`, `CONTEXT_PATIENCES` | As strict: those probes went by a sibling that was already 1. The real waits are not simulated |
| The mutant of hedges; no batched calls in the simulation | As strict. They follow a new type, and keep the real kernel out |
| The bench's `drain` | The same by default. A run that sets it gives late data longer, and must say so |
| `estimator/test_room.py`: one dead gateway's districts, 0.31 to 0.53 and 9 to 17.5. `test_search.py`: 0.5 to 0.3 in a small outage | Eased about sharpness, and justified: bounds cover a larger event, and a new slow twin holds them to it |
| `estimator/test_knowing_less.py` | **Eased, and the test was not wrong.** A district's bound now narrows as an outage outgrows the room for a flat top. Large outages are compared only with one silent sensor. The old ladder should also run without that room |
| `estimator/test_source_shapes.py` | Stricter |
| `estimator/test_limits.py` | Right to drop the sudden source, which is covered. The pool now covers seven gateways, so it no longer shows that one of the stated width misses in a large outage |
| `places/test_alerts.py`: "not `under` while its bound is not" runs with 16 sensors, for 36 | **Eased, and the test was not wrong.** See above |
| `places/test_interpolator.py`: one warm suspect of 40 must now leave a verdict narrow | **The released test is reversed for verdicts,** and kept for results |
| The new test of a verdict's confidence there | Weak. With 2% or 4% of spots hot, under 5% miss even if every verdict is `under`. No hot spot in it reaches a sensor |
| `accuracy/uplands.py`, `national_room.py` | Two harder lands; the usable room follows the sudden source. Neither is a scorer of the promise |
| `admin/test_staleness.py`, `archive/test_lost_changes.py` | Stricter: two old lists that were taken must be refused, and an hour that could be missing must be there |
| The expected failure of a missed minute | Mended. `alerts/test_early.py` has its case, and `test_delivery.py` demands the message |
| `rpc/test_pacing.py` loses the test of giving way | Its rule is gone. Urgent calls have a test, and the narrow links' fault is stricter |
| `node/test_config_repair.py`, `test_edits.py`, `datagrams/test_ccm.py` and stand-ins | As strict |
| `slow.txt` | CI still runs every test: its passes are `loaded`, not `slow`, and the rest of `slow`. `make test` leaves out over 500, the runs of faults among them, so its passing says less than it did |

### `verification/ledger`

| [Change after a failure](ledger-and-upgrade.md#changes-to-the-checks-after-a-failure) | Verdict |
|---|---|
| 1. An earlier version with the same value passes | The check was wrong after a restore. **The excuse is wider than its cause,** since it also applies with no restore |
| 2. `observed` is no count | The check was wrong. But a partial result with enough `observed` passes though its mean fits no set. A retried undated reading passes if any of its windows is partial with a reading, or was never seen |
| 3. Only confirmed posts are repeated | Right. The workload was wrong |
| 4. A tighter tolerance, and twice only if every fitting set says so | Right. No spoiled record has a reading in two windows, though real runs showed that bug before the change |
| 5. A 422 is tried again for 55 s | Right: the guarantees allow a refusal by name. The reading must still be taken |

A result with over 13 possible readings passes unjudged, with no limit on their number. Run by itself, the judge waives every promise that had no case, so an empty record passes.

## Expected failures

There are 22 tests. All are strict but the one on a starved core. They were read, and not run.

| Test | Class | In `docs/known-issues.md` |
|---|---|---|
| `hub/test_twins.py`: a restamped copy; a key while disks are replaced | **Wrong answers:** a reading counts twice | Truly |
| `hub/test_twins.py`: a broker's different orders | **Wrong answer** | **In part.** `docs/hubs.md` says "twice or not at all". That loss has no line and no test |
| `hub/test_twins.py`: a short queue | **An unnamed loss** | Truly |
| `estimator/test_steps.py`: a half-dark district | An alert waits, and the bound holds | Truly |
| `estimator/test_steps.py`: one sensor drifts high | Wide bounds | No. Its line now speaks of all-clears among under 39 sensors, and the test of published bounds among 159 |
| `alerts/test_evaluator.py`, `test_recut_gaps.py`, `test_returns.py` | Delays | Truly, though the first is "a window or two" there and three in [the list](expected-failures.md#expected-failures) |
| `alerts/test_growth.py`, `archive/test_keeping.py` | Costs | Truly |
| `gateway/test_clock.py`, `test_proof.py`, `test_revision.py`; `site/test_soundness.py` | Refusals | Truly |
| `replication/test_clock_waits.py` (three), `test_recovery.py`, `test_stalls.py` (two); `node/test_starved.py` | Delays, and one refusal | Truly |

The four on hubs name no exception, so a crash would pass for them.

## Checks that were still eased at ec1130d2

None has been wholly undone since, and each has a second reader's verdict.

| Check | Verdict in | This reader |
|---|---|---|
| E3, E19, E20, E23, E24, E25 | [eased-checks.md](eased-checks.md#kept-though-looser) | Agrees. E3 hides slow reads on saturated cores, which are a known issue |
| E16 | The same, and [again](last-fixes-and-limits.md#checks-that-were-still-eased) | **Not justified.** The test still asks for over 3 due alerts, where its schedule had 16 and the old ones over 20 |
| E10, E11, E15, in part | [eased-checks.md](eased-checks.md) | Still gaps. The new ledger reads no hours and moves no clocks, so it closes none |
| E17 | Both | It cannot be undone, since nobody can name the scripts |
| Widths, and `node/test_publishers.py` | [changed-tests.md](changed-tests.md), [national-and-search.md](national-and-search.md) | Justified. Since then six limits have fallen, and three have risen |
| `storage/test_disk.py`; no live roll from level 1; two unread changes | [last-fixes-and-limits.md](last-fixes-and-limits.md#checks-that-were-still-eased) | Agrees. The roll is still missing |

## What followed

Read up to 175e33a0.

| Change | Verdict |
|---|---|
| Places' all-clears (46c1af0b) | Mended. The same 20 towns now give one `cleared`, which ec1130d2 gives too, and seven end `under`. Four such towns are a test. The two changed tests of endings are stricter |
| That all-clear allows a chance of 1.5%, where `docs/alerts.md` says 99% | Accepted, though the figure was chosen so that released tests with 96 to 98 sensors pass. `docs/places.md` states it, and ec1130d2 cleared those with no such room. From 133 sensors, one far sensor that reads high no longer holds an all-clear back, as it did up to 230 |
| `narrow-link`; `test_knowing_less.py`; the pool; the test of a verdict's confidence | All are now as strict as asked |
| The ledger's judge (90c5fd85) | Stricter on each point. Up to 2% of results may be unjudged. A retried reading from before the audited windows is still not checked |
| `live/test_upgrade.py` passes over a point's 404 | Right. That release has no such route, and the excuse ends when its process stops |
| The expected failures of a short queue and of a witnessed key (f97ae234) | Mended. The first passes, beside a control, on a simulated broker that now sends wills. The second is replaced by a live check that a young node abstains, so no test has the whole story |
| A cluster of brokers | Its loss now has a line and an expected failure |
| The test of a killed load has more to file (be1baf42) | Stricter: it counts only children that are alive |
| The restamped copy's expected failure becomes a limit (f97ae234) | **Not justified.** Its twin is two equal values 0.06 s apart, which `docs/hubs.md` calls a copy, and which count once if they come in order. Passing over the late original would be right for both. 175e33a0 made it a wrong answer again, with two expected failures |
| Between two releases, only a point's means must agree (e619d16b) | **Eased after failing runs, and the check was not wrong:** `docs/places.md` says that a first view does not change. The excuse is narrow, has controls, and is a known issue of the earlier release. It is a decision to prefer wider bounds, with no expected failure |
| An old release's 400 or 404 for a point is passed over (e619d16b) | Right for releases with no such route. **Wider than its cause,** since it also excuses 0.4.0.dev2, which has one |

That leaves 22 expected failures. Four, all on hubs, are three wrong answers and a loss. The known issues state them truly.

## The last changes

By another model that wrote none of them, up to 1233faea. It ran the two tests of widths, here and at ec1130d2, and the tests of the points' checker and the ledger's judge. The rest was only read.

| Change | Verdict |
|---|---|
| `screening/test_memory.py`: a revised district's width becomes an expected failure (b44ba35f) | **Eased after a failure, and the test was not wrong.** Late data leaves one sensor silent, yet the bound is 7.0 wide, against a limit of 1.6 and 0.4 at ec1130d2. With no suspect it is 3.6, for 0.2. The limit is kept, the bound holds, and the known issues say so, but it is an unmended regression |
| `node/test_publishers.py`: the whole source from the first window (b44ba35f) | Eased, and justified: the old limit contradicts "however sudden". Widths went from 1.0–2.9 °C to 7.8, under a limit of 9. The likely range's limit is the same |
| A restarted node witnesses no new key (449094d4) | Stricter about counting twice, with an old copy of its keys. The old test demanded the unsafe answer. The cost is a stated 503, and the ledger's final runs came before it |
| A turn of chores may take 600 s (495395d7) | The test was wrong: it raced a real second. No assertion changed |
| A missing route for points (2adf3935) | Stricter, with a control for level 3. That closes the excuse above |
| A kept queue; a late edit (d6676c5a) | Stricter: exactly 200 of the queue's own topic, though it now waits for them. The second changes only its setting up |
| The nested hedge; the map's check button (3380b74d) | As strict. The patience is still 20 s, and the button is drawn only in the live view |
| The restamped copy (175e33a0); the ledger's judge (90c5fd85) | Stricter, as said above. The judge passes over retried readings only if they may lie in windows that no audit reads |
| `alerts/test_delivery.py` (ad55db52); `slow.txt` (1233faea) | As strict: a stand-in gains a field, and `make test-all` still has the 45 tests |

The other changes only add tests. Four are new strict expected failures, each with a line in the known issues: the width above, a reordered message that counts twice,
a new kind that a hub passes over, and an ended alert that is opened again. The last three are two wrong answers and a loss.
[The list](expected-failures.md#expected-failures) lacks the first and the last.

## Two that had no reader

By a model that wrote neither.

| Change | Verdict |
|---|---|
| `chaos/test_healing.py` expects more faults of spares (0cff93fe) | Stricter. It still compares whole sets, and adds a second site |
| Bad histories for the checker's new promises (ece3f2b2) | It only adds. The two promises with an empty list each have spoiled records in `chaos/test_ledger.py` |
