# Judging the estimator

**Problem.** The targets are relative: 99% of runs covered, and half the district score of the best alternative
"at the same coverage". Each can be met by choosing a weak peer, a kind way to widen it, or seeds already seen.
So `benchmarks/accuracy/` was written apart from the estimator, and sees only its published blocks.
[Accuracy](../docs/accuracy.md) has the current figures, and [coverage-runs.md](coverage-runs.md) every miss.

## How strong to make the peers

Each peer's set-up was chosen on 14 runs of 7 scenarios (seeds 2000–2013), by interval score at its best widening.

| Peer | Temperature: best, worst tried | PM2.5 | Noise |
|---|---|---|---|
| Last value | 1.26, 1.47 | 15.2, 19.8 | 6.38, 8.07 |
| Inverse distance | 0.728, 0.918 | 10.3, 15.7 | 5.66, 8.04 |
| PyKrige | 0.660, 0.733 | 9.25, 14.4 | 5.46, 5.86 |
| GPBoost | 0.615, 0.638 | 8.59, 11.1 | 4.39, 5.03 |

The textbook set-up (last window as the level, power 2, no transform) would have cost inverse distance 16% to 49%.
A log scale gave GPBoost 17% on PM2.5. All peers also get a screen for wild sensors, since one stuck at 999.9 would
otherwise decide the geometric mean.

Where the peers could be stronger still: inverse distance did best at power 4, the highest tried; GPBoost's
space-time kernels and covariates were not tried; no peer gets late data; and PyKrige's matrix was ill-conditioned in
a few windows, which ruins its own column under the stricter rules. The best peer is unaffected by that.

## What "the same coverage" means

The choice moves the result more than any change to the estimator did. Our district score over the best peer's, in the
first fresh campaign:

| Peers are widened | Ratio | Why it leans |
|---|---|---|
| To 93% in every run | 0.42 | Unfair: it made peers cover fires that we ourselves miss. Dropped |
| To 93% in every run in which we reach it | 0.77 | For us: the worst run sets the factor, on only 12 windows |
| To our pooled coverage, by one factor | 0.87 | Closest to a deployed peer |
| **To our coverage in each scenario** | 1.08 | Against us: the peer is told its scenario |
| To their best score in each scenario | 1.37 | Against us: it keeps no promise |

The first row would have "met" the target of 0.5. I wrote that rule, and saw the flaw only when reading the fresh
results. The headline is the bold row, which was fixed before any result was seen. With our own bounds also scaled to
their best score, the ratio was 0.87, and that of mean absolute errors 0.91. So the model is about a tenth better than
GPBoost, and the room kept for a bad run spends that and more.

## The oracle

Exact conditioning on 3,300 sensors over 160 windows is out of reach, so the oracle averages over spans of time, and
over distant gateways. Doubling its near sensors and refining its spans lowered its deviations by 0.3% to 0.7% for
sensors, and 0.4% to 1.2% for the whole hole. On two runs its district score seemed worse than the best peer's (1.16
and 1.38 for two kinds), as a run holds so few independent district errors. It now runs on all 15 Gaussian runs.

I expected the oracle to be far ahead of purely spatial kriging. It is 11% to 32% ahead. Once the outage is a few
minutes old, the past tells little beyond each sensor's level, and an anomaly already removes that.

## What the development runs found

The same 28 runs (200 gateways, seeds 1000–1027) on four commits. Ratios are to the best peer at the same coverage.

| Commit | Runs that hold | District | Sensor | Finding |
|---|---|---|---|---|
| 59fd6cc | 15 | 2.23 | 1.94 | In single windows a whole hole's PM2.5 was put at 200–700 against a truth of 10–30 |
| 11cb09f | 20 | 1.42 | 0.98 | 1% of districts unknown made one scenario's score 4 to 7 times the peer's |
| d9135dc | 24 | 1.37 | 0.99 | District noise had slack that bought nothing, and Leq too little |
| 60e0d59 | 26 | 1.28 | 0.98 | Only the fires inside the hole still missed |

The last row promised too much: apart from those fires, 10 of 195 fresh runs then missed.

## The second generator

It shares no code with the first. Air is advected and diffused on a 50 m grid, vehicles queue at lights, thermometers
lag, dust counters count, and a gateway serves a row of poles, not a disc. Its constants were set once, and checked
only for plausible ranges of readings. The estimator first ran on it after it was frozen, and no result was passed on
before the second freeze.

It found what the first generator could not: noise bounds miss under scattered outages. A likely reason, not tested, is
that a row of poles shares its street's traffic, which no other gateway hears, and scattered holes get less slack. Anyone
who fixes that from these results needs a third generator to judge the fix.

## Two fresh campaigns

The first, on 9758ff1, missed the target. The bounds were then widened for small cities and for places that live
sensors do not surround, on development seeds alone, and a second campaign ran on new seeds.

| | 9758ff1 | 15d5eaf |
|---|---|---|
| Fresh runs that hold, of 210 (seeds from 10000; from 20000) | 185 | 188 |
| The same without `inside`, of 195 | 185 | 187 |
| The 67 compared runs, the same for both | 62 | 63 |
| The second generator's 50 runs, the same for both | 34 | 35 |
| District and sensor score over the best peer's | 1.08, 0.99 | 1.15, 1.03 |
| The same on the second generator | 0.96, 0.99 | 1.09, 1.06 |
| District score over the oracle's | 1.38–1.60 | 1.71–2.26 |
| Intel lab's district score, in two runs | 0.196, 0.280 | 0.304, 0.444 |

**On these cities the second widening bought about one run in 60, which is within chance, for 6% to 14% of district
score.** It was aimed at towns and recordings smaller than any here, so this campaign cannot show its main gain. In the first
campaign, six of the ten misses outside `inside` included a district's Leq; in the second, three of eight did.

What remains is mostly events that begin inside the hole. More slack is a poor cure for those: a bound must be as large
as the event in every calm outage too. The scores for the second estimator reuse the first campaign's seeds, as the peers'
predictions were cached; nobody tuned on them.

## Two more, with room for a fire

| | Seeds from 30000 | From 40000, with sensors' PM2.5 wider |
|---|---|---|
| Runs that hold, of 210 | 207 | 210 |
| District and sensor score, at our coverage in each scenario | 1.87, 1.37 | 1.79, 1.29 |
| At our pooled coverage | 0.73, 0.81 | 1.00, 0.70 |
| At 93% in every run in which we reach it | 0.70, 0.73 | 0.80, 0.79 |
| The same, with a factor for each side | 0.97, 0.92 | 1.04, 0.96 |

District bounds were the same in both, so their columns show how far 67 runs leave these ratios to chance.

Now that we hold in the fires, the third row is the fairest to us, and I was tempted to make it the headline. It stays the one that was fixed
before any result. I also added the last row: fires only raise readings, so a peer that must widen both sides alike is handicapped.

A third generator, `varied`, was written without sight of the estimator or of the second. It served in development, so it is not held out.
Nobody read or ran the second until the widths were final, but its earlier misses had suggested learning each street's liveliness.
