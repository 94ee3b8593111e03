# The narrow links' fault, floors, and a derived version

A model tester who wrote none of these read the fault checks against ec1130d2. The changes in answer are by another model, and await a second reader.

| The tester's verdict | What was done |
|---|---|
| `backlog-on-narrow-links` was eased after it failed, without justification: from 256 kbit/s to 1 Mbit/s, and from no refused read to 1% of the newest. It still failed, and would pass with no reads | It has 256 kbit/s again. No read of any kind may fail, now also in the first 5 s. With under one read of the newest a second, the run is inconclusive. [The system was fixed](../narrow-links.md), and passes with 2,000 sensors, but not with 40,000 |
| The checker passed any repeated raise of a version after `restore-all` | `checkers/floors.py` allows a window only a sum of different floors that restores have earned, and a period that much for each window. Each raise with no revision needs a restore of its own between the two reads. Ten of its 18 cases fail without it, and a run with seven restores passed it |
| `_follows_a_source` excuses a revision, and has no test | It had one, `tests/chaos/test_derived_versions.py`, which calls it only through `among_themselves`. One case fails if it excuses nothing, and seven if it excuses all. Three of those are new: another window, a kind that is not derived, and a result that is known |

A second reader accepted the backlog's fault, the floors and the points as stricter, but found that **the same change had eased `narrow-link`:** from 20,000 sensors its link was four times as wide.
That is put back, to a 16th or 32nd of at least 1 Mbit/s.

Chaos now also reads points, one for every 20 other reads. They must be well formed, never early and never go back, and a window's first view must be the same on all nodes.
They made two loaded tests fail:

- `tests/live/test_upgrade.py` was wrong. Release 0.1.0 has no `/v1/point`, so a node's 404 for a point is now passed over until its old process has stopped.
- `tests/chaos/test_rolls.py` found that level 4's release gives a point other bounds than the one before, with the same mean. Keeping the old interpolator for older blocks would publish bounds that are known to be too narrow, so the difference stays, as a stated exception in `core/levels.py` and a known issue. **The checker was changed after that failure:** it now records which release each node runs, compares whole rows within a release and means between the two, and passes over the 400 or 404 of a release below level 3 for a point, which had failed the simulated upgrades from levels 1 and 2.

Points' bounds are not held to the truth. They draw on a random stream of their own, but they shift the timing of old seeds in the whole simulation.

`test_a_hazard_in_a_missed_minute_is_told_within_30_s` was an expected failure that looked for the correction among the listed ones. `tests/alerts/test_early.py` and
two tests in `test_delivery.py` replace it, and ask that it be sent.
