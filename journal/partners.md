# Partners' sensors

## The problem

A model that played an agency's analyst added a reference station and a PurpleAir to a site of 0.3.3. Each hourly mean counted
as one reading of one window, so its hour was `unknown`, with `observed` 0.0028. A slow partner kept its district `partial`, and
delayed or ended its `dark`. A gateway had one broker and one format, and a calibration only a gain and an offset.

The options below were weighed on paper. Only the chosen ones were built.

## Evidence

| Option | Why not |
|---|---|
| Put evidence in the halo | It would have no results of its own |
| Give it hidden district rows | The arithmetic stays as it is, but every reader of district rows must hide them, and one that forgets shows a wrong row |
| **It adds to a row one past the last** | Chosen. Code that forgets gets an index error, and not a wrong number |

The estimator narrows bounds as more districts are dark. Silent evidence forms one more group there, and would have narrowed
the members' bounds, so that count leaves it out.

A district of only evidence is refused. It would exist in the list and have no results, and a cell of such districts no rows.

## Means

| Where the mean goes | Why not |
|---|---|
| Into each of its 360 windows | 360 revisions of a whole cell for each late hour, and windows that claim what nobody measured |
| A store of its own | A second path for acknowledgement, replication, repair, backup, eviction and confirmed reads |
| **A record in its last window's block** | Chosen. One revision, and all those paths as they are |

The gateway files a mean as one reading in the last period that it covers, so repeats, conflicts, crashes and wrong clocks are
dealt with by the code for readings. In the report it is a complete reading with a mark, `periods_s`. The first idea was a
count of zero and a separate array. But the spool, the range check, the translation between lists and the check for late edits
all go by counts, and each would have needed a second case.

A tally is a sum that merges in any order, so a record in one window cannot subtract the estimates of the other 359. Means have
columns of their own, and a period goes by whichever holds more readings. Falling back on the windows until three quarters of the
means are in would give more answers. But a station that differs from its cheap neighbours would then get a bound that its own
readings contradict, so such a period is unknown.

The record has its own version, which is added to the period's. Raising the window's version would have broken the checked promise
that a higher version has more readings.

Stamps must lie on whole periods of UTC. With any phase allowed, rolling means would overlap and count twice. The price is that
hourly means of a zone half an hour off UTC are refused; its quarter-hourly ones are not. Daily means are refused too.

A mean informs no estimate. It could teach a station's offset from its neighbours, but the estimator has no observation that spans windows.

## The humidity term

At the gateway, it could be applied to each reading, but would need new gateways and lose the raw value. The term is linear, so
the node applies it to a window's means, from the same report. A missing humidity could be estimated from neighbours, but a revision
runs without the estimator, and must give the same bits on each replica. So it counts as 50%, with an error whose bound at 0.5
covers 0 to 100%. That is wide, and only for as long as the humidity is missing.

## Columns that old lists may have

Asset lists do have a `role`, such as `roadside`, and a `period`. Refusing them would break lists that worked. So a list states
nothing until one cell names a period, evidence or a mean, and `init` says so. At first each column was judged alone. A model that
tested it wrote `role=reference` beside a period, and the station became a member. Now all three are strict once any is in use.
A `period` is never guessed to be in seconds.

## Sources

`[[mqtt]]` gives a source no stable name for its session and files, and `[mqtt.NAME]` collides with `fields`. So they are
`[sources.NAME]`. Nothing polls a URL: each vendor's API differs, and a line of `curl` into an HTTP source does it.

While testing them, one old test hung for ten minutes as its gateway stopped. Python 3.11's `asyncio.wait_for` drops a cancellation
that comes within three turns of its event, which a ten-line script confirmed. The hang itself did not recur. The gateway now uses `asyncio.timeout`.
