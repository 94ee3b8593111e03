# Places and points: details

The reasons, workings and rare cases behind [the manual's page](../../docs/places.md).

## The list

`init`, `apply` and `replay` take `--places FILE`, as CSV or as GeoJSON points. It is the whole list: a place that it lacks is removed,
and keeps its history. Places are in no district's mean, and adding one changes no other result.

| Column | Meaning |
|---|---|
| `population` | Optional: how many people are there |

`vicinal replay DIR --out FILE --places FILE --places-out FILE.parquet` writes an `avg` for each window, place and kind.

## Reading

| Request | Client | Answer |
|---|---|---|
| `GET /v1/point`, with `lat` and `lon` | `point(lat, lon, at)` | The newest window, or that of `at`, as JSON only. Rows have the `scope` `point` and no `version`, since late data can change them. `view=first` gives them as they were before it |

Every other route that has a `scope` takes `place` too, and so does `vicinal export --scope`. None includes places by default.

Rows have the [result fields](../../docs/results.md), for each kind that the cell has. They are never `exact`, and `observed` is 0. A place's
result is that of its point when the window was first published. Late data does not revise it, and it is the same in every view.

A cell's first point takes up to a second. On a site with over 8 cells, a node passes points on to one that holds their cell.

## What the bound allows for

The value is kriged from the cell's 24 nearest sensors of the kind, with estimates in place of silent and suspect ones. In each window,
up to 1,500 real sensors are hidden in turn and kriged likewise, and their errors give the bound. So it allows for what spots like theirs
have of their own, such as a device's bias or a street's traffic.

A network with under 150 sensors of a kind may have none at some sort of spot, such as a sunlit wall. So the fewer the sensors, the
wider the bound. It allows for a spot that differs from its neighbours by a third of the kind's `margin`, and reaches past the
lowest and highest of the nearest six.

A sensor that stands far from its neighbours, while they agree, shows a hot spot, such as a stove. Where those may be too common to miss, every spot has the same room for
one. At 0.95 a single such sensor is enough among under 145, and at 0.99 among under 230. Room below takes three that read low.

A few sensors may all miss the hottest spots by chance. So a small network's upper bounds also reach two thirds of the `margin`, or twice as far as its hottest sensor, up to the `margin`.
The first applies in full to up to 43 sensors at 0.95 and 100 at 0.99, and fades out at twice as many. The likely range leaves out this room.

Suspects are not kriged from, but they count as hot spots, up to the `margin`. One or two that read beyond it are taken to be broken. Mute any others that are only broken,
or a small network's places can stay undecided.

Silent neighbours pass on their own bounds. They pass on their [room for an unseen source](../../docs/estimator.md#room-for-an-unseen-source) to
spots within about three times `source_width_m`. **Between sensors that stand further apart, a bound has no room for a source at the
spot itself**, unless such sources are common at the sensors too.

| `reason` | The result is unknown because |
|---|---|
| `no_neighbours` | The nearest sensor with a value is over two sensor spacings away, and over 1.5 times the 98th percentile of sensors' distances to their own nearest |
| Any other | The sensors around it are unknown for that reason |

## Alerts

A [rule](../../docs/alerts.md) can name up to 200 places, and judges each by its own results. Its verdicts and alerts have the `rule`
`school-smoke@st-anne`, and the place's `district`. `/v1/alerts?rule=` takes either name.
Their `observed` and `lacking_data` are those of the district of its nearest member of that kind. A verdict's bound also reaches what the
sensors nearest the place read, and suspects count by how near they are. If its cell has no member of that kind, it stays `undecided`. Its average begins when the
rule first names the place. Where the room for hot spots keeps a verdict from `under`, an alert ends as `withdrawn` once it would have cleared without that room. While some of a cell's readings are made up and some real, its real places have no verdict.

## People over a threshold

`/v1/exposure` answers `{"exposure": [...]}`, with a row for each [rule](../../docs/alerts.md), and each district in which it watches
people. It goes by the places' bounds in one window, at the rule's confidence unless you give one, and not by the rule's average over time.
One window cannot judge a daily rule, or one that is outside its hours, so those have no row.

## Cost

For 40,000 sensors on a busy machine, over a run with a substation outage (`python benchmarks/places.py`), 10,000 places raised the
CPU time of a window from 203 to 235 ms on average, and from 40 to about 60 ms in the quietest windows. They added 100 kB to each
block, or 135 kB in the outage.

## What places cost

For 40,000 sensors on a busy machine, 10,000 places raised a window's mean CPU time from 203 to 235 ms, and added 100 to 135 kB to each block
(`python benchmarks/places.py`). [Performance](../../docs/performance.md#reads) has the cost of points.

## Where a spot's bound comes from

The value is estimated from the cell's 24 nearest sensors. Its bound comes from hiding real sensors and estimating them
likewise, so it allows for such things as a device's bias or a street's traffic.
