# Spots, open data, and devices on the map

## Spots

**The problem.** A town in smoke left its county `under`. Rules can watch places, but someone had to choose them. A sketch put one amid each five sensors
within 3 km, which covered half of the devices, and two of its 80 broken sensors stood beside an alert.

**Placing.** Each sensor and its four nearest are a cluster. A candidate sees a cluster by the share of its sharpest kriging weights that lies there, and is unfit
if one sensor has over 0.55. A greedy cover takes shares of 0.75, and then 0.5. That needs 0.3 spots a device, and sees 99% of clusters. The reach is 30 km,
since rural clusters were found as often as towns'. An id holds its position, so none is used twice, and a spot keeps its rule, so no alert is withdrawn.

**A wrong guess.** The first trials had 20 patches of smoke in each replay, and found 198 of 200. That was false comfort: so many patches make the fitted variogram
sharp. With one patch, the variogram is blunt, the spot's mean stays near 40 µg/m³, and only its bound reaches the smoke. In a dense city, screening
also takes five such sensors for a `patch`. Both leave a chance of being over of 0.35 to 0.47.

| Rule | Network | Smoke told | Spots that warn before any hazard |
|---|---|---|---|
| Five minutes' average, `chance` 0.5 | 3,000 devices, 300 s, one patch | 24 of 30 | 46 of 26,029 |
| | City, 10 s, 20 patches | 2 of 40 | 0 of 1,181 |
| The same, 0.35 | City, 10 s, 20 patches | 39 of 40 | **All**, as the average begins with a gap |
| **One window, 0.35** | 3,000 devices, 300 s, one patch | 30 of 30 | 86 of 26,029 |
| | City, 10 s, one patch | 4 of 4 | 0 of 596 |

One window has no gaps, so it can take the lower chance. The alert waits for five minutes in place of averaging over them. A warning at even odds whenever the
close view is over would be plainer, but would change the alerts and the blocks.

**Fresh seeds,** by `benchmarks/quality/spots.py`. Smoke adds 150 µg/m³, and a fault 70 to 900. The weather has smoke of its own, so not every warning elsewhere is false.

| Network | Smoke: alert, warning, none | Broken: alert, warning, none | Elsewhere: alert, warning, none | `undecided` before |
|---|---|---|---|---|
| 3,000 devices, 300 s | 4, 76, 0 | 0, 24, 56 | 4, 234, 68,489 | 3% |
| 3,000 devices, 60 s | 1, 15, 0 | 0, 9, 7 | 0, 38, 13,622 | 3% |
| 300 devices, 60 s | 1, 31, 0 | 0, 8, 24 | 0, 16, 1,301 | 5% |
| 12,000 devices, 300 s, two of each | 0, 32, 0 | 0, 5, 27 | 28, 594, 59,619 | 5% |
| 30 gateways, 10 s | 0, 8, 0 | 0, 3, 5 | 0, 4, 1,155 | 0% |
| 3,000 devices in 25 µg/m³ more haze, eight of each | 47, 17, 0 | 0, 47, 17 | 72, 544, 5,859 | 33% |

These seeds were run twice, before and after spots took on a silent neighbour's whole room, with the same smoke told. Each `undecided` spot holds back the site's all-clear.
[A later trial](checks/tools-and-desk.md#spots-again) has today's rule for places.

## Open data

**Finding what changed.** The feed's cursor expires, and does not tell of retractions. Spans' digests are too coarse, as one span of hourly windows is 15 days.
So `/v1/cells/{cell}/days` gives a digest for each day, with the serial floor, since a restore can repeat serials. A run keeps no state but `published.json`.

**Kills.** Names by content would allow hashes in the package, but break fixed addresses and globs. So names are fixed, and the package has no hashes.
A stamp is struck out before its files change. Otherwise a kill, and then a restore to the earlier state, would leave a wrong file for ever.

**Positions are in each row,** from the list of that hour. A table of every sensor's periods would need all past lists at each run, or state.

**Whole hours only,** and GeoJSON of the last alone: at 12,000 devices every hour's would take 220 MB a day.

**The corrected air** is worked out again from 180 days at each run. Keeping the fit's state would be quicker, but is one more thing to be stale.
A retired sensor's rewritten hours get `retired`, as the fit goes by today's list.

**The European bands** are the EEA's revised ones, of 2024. They were written from the model's memory, and then found to agree with the table in open-meteo's pull request 2045, which cites ETC HE Report 2024/17.

**pandas is not on the tests' path,** since Arrow imports it wherever it finds it, which would slow every process and hide a dependence on it. One test's child process [has it](checks/tools-and-desk.md).

## Devices on the map

A file from the operator's `vicinal devices` would have to be copied to each node. So a node runs that code itself, in a child at the lowest priority, when a reader asks.
It rests for 20 times as long as it ran. The cap on sensors is for the node's memory.

## Times

At 12,000 devices of two kinds, on two busy cores that three nodes shared. Each was measured once.

| Step | Time |
|---|---|
| `spots` | 1.5 s |
| `publish` with nothing to write | 2.8 s |
| Each day that it writes: 580,000 rows, 95 MB of CSV | 1.9 s |
| A day that the correction answers for; one that it only learns from | 0.2 s; 0.03 s |
| `devices`, `air` or a first `publish`, over four hours | 9 to 13 s |
| A void, until `/v1/validated` has it | 7 s |

The last two were mostly the nodes' time: they sum the newest span from its blocks at each request, which took 5.4 s of CPU for 48 windows. With 300 s windows that span has up to 30 hours,
so a read neared its deadline. Three quarters went on packing tallies at Zstandard's level 16, only to unpack them. At level 1 it takes 1.4 s.
The correction's 180 days were the worst of the client's costs, so older days now screen only the sensors at stations, which changes no answer.

The hour of a recut is still read as history, 200 ids at a time, which added about 10 s to `devices` and `air`. [A later run](checks/tools-and-desk.md#live-at-12000-devices) had 34 days of hourly windows.
