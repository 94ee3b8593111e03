# Details behind docs/replay.md

Passages that [the page](../../docs/replay.md) shortens or leaves out, in its order.

Both sort through temporary files in `TMPDIR`, so memory does not grow with the recording's length.

| `--confidence` | That of the bounds, 0.95 by default |
| `--likely` | Adds [the likely range](../../docs/results.md#the-likely-range) |

| `--cell-sensors` | The size of cells, as in `vicinal init` |

Scores are given for each phase and for these subsets, and a `!` marks one whose coverage falls short:

- `all`: first-published results.
- `silent`: those with no reading at all.
- `mostly_dark`: districts with under half their readings.
- `far`: those over two gateway spacings from a live sensor of their kind.
- `revised`: later versions that are still not exact.

## From Python

```python
from vicinal.core.timing import Timing
from vicinal.replay.trial import score_replay
from vicinal.synth.scenarios import build

report = score_replay(build("front", gateways=100, minutes=15), Timing(), confidences=(0.8, 0.95))
print(report.score("district", "pm25", confidence=0.95))
```

The source may be a `Scenario` or a `Recording`. In `vicinal.replay`, `run.Replay` yields each window's block and
`trial.BlockScorer` scores blocks. `scorer.Scorer` checks Arrow tables, such as a client's, and `scoreboard.Scoreboard`
scores another method's plain arrays.

| `complete`, `in_recording` | The file has every result of the recording, and no others |
| `well_formed` | Status, mean, bound, `observed`, confidence and version agree |
| `none_failed` | No result is unknown with the reason `failed` |
| `exact_is_true` | Exact results equal the truth, to one part in a million |
| `counted_once` | No result has more readings than arrived |
| `one_value`, `revised_for_cause`, `observed_rises` | A version has one value, a higher one has more readings, the estimate of an `overloaded` result or only another `suspect`, and `observed` never falls. A recording has no second value for a timestamp, which could lower it |
| `late_replaces`, `nothing_lost` | The last version has every reading that arrived |

that window. Results for which the recording lacks readings are left out. If the file has a result only as a revision,
its first estimate cannot be scored, and `score` says so.

## Options

`--help` also lists `--confidence`, `--likely` and `--cell-sensors`.

| Option | Meaning |
|---|---|
| `--window`, `--period` | The seconds in a window and between readings, 10 and 1 by default. A long recording that they would leave almost empty is refused |
| `--alerts FILE.parquet` | Also writes each rule's `level` (`none`, `warning` or `alert`), verdict and average, for each window and district |
| `--places FILE`, `--places-out FILE.parquet` | Also writes the results of [places](../../docs/places.md) |
| `--repairs FILE.csv`, `--repairs-at TIME` | Also writes the [order of repair](../../docs/outages.md#the-order-of-repair) in the last window that had closed then: `rank`, `gateway_id`, `gain`, and how many verdicts it `settles` |

| Option | Meaning |
|---|---|
| `--window`, `--period` | By default from the Parquet metadata (`vicinal.window_s`, `vicinal.period_s`) or the rows. Averages alone do not show the period |
| `--shift SECONDS` | How much later the results are than the recording, as after `feed` |
| `--from`, `--to` | Judges only the windows that start in this range |
| `--partial` | The file is a sample, so skips `complete`, `late_replaces` and `nothing_lost` |
| `--json` | Prints one object with `windows`, `results`, `scores` and `broken` |

## Subsets

Scores are given for each phase, and for these subsets: `all` first-published results, `silent` ones with no reading,
`mostly_dark` districts with under half their readings, sensors `far` (over two gateway spacings) from a live one, and `revised`
versions. A `!` marks one whose coverage falls short.
