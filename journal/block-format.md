# The format of a block

## The problem

A replica keeps every window for ever, and should spend at most 8 bytes a sensor on one. Reports are deleted once
a block absorbs them, so the block must also hold whatever a revision needs a month later. A backlog revises
hundreds of blocks, and a sensor's history opens hundreds, so both directions must take a few milliseconds. The
plain arrays are 24 bytes a sensor: 18 a row, and each noise sensor has a second row for Leq.

## Options

The sensor rows of the synthetic 40,000-sensor city (calm, seed 11), with spreads still in 32 bits. Times are
medians of 15 encodings, in one run on a shared machine.

| Encoding | All exact: bytes a sensor, ms | 60 gateways dead |
|---|---|---|
| Plain arrays | 24.0, 0.09 | 24.0, 0.06 |
| The same, Zstandard level 1 | 4.45, 0.70 | 4.89, 0.40 |
| Arrow IPC with Zstandard | 4.47, 0.79 | 4.90, 0.45 |
| Parquet, with byte-stream split and dictionaries | 3.90, 5.21 | 4.30, 2.64 |
| **Leave out each column's usual value, split bytes into planes, level 1** | 3.79, 0.62 | 4.21, 0.60 |
| The same, level 9 | 3.77, 1.87 | 4.17, 1.78 |

The bold row is Parquet's size at the speed of plain Zstandard, and a few rows can be read without rebuilding the
columns. Its lead over plain Zstandard is only 15%. That is less than I expected: Zstandard alone removes the
constant columns almost for free. Nearly all that remains is the low bits of the means, which are noise. They stay,
because an exact result must equal the truth. Differences from the previous window were not tried, since a block
has to be readable, repairable and revisable alone.

## The wrong guess: that settled means exact

I sized the format for exact windows and a 60-gateway outage. But a window whose readings never come is settled
too, and two such cases broke the budget. With a tenth of readings lost, standard deviations took 3.52 bytes a
sensor. With half the city dead, they took 2.08 and the covariances between gateways 5.05.

A spread needs nothing like 24 bits of mantissa. Spreads are now rounded to 16-bit floats when the block is built,
not when it is encoded, so a block and its decoded copy read alike. They round upwards, covariances too, so the
variance of any sum of them can only grow. A bound widens by under 0.8%.

| Whole block, bytes a sensor | 32-bit spreads | 16-bit spreads |
|---|---|---|
| All exact | 3.85 | 3.85 |
| 60 gateways dead for good | 4.72 | 4.31 |
| A tenth of readings lost | 8.85 | 6.58 |
| Half the city dead for good | 11.62 | 7.33 |

A second surprise was the all-unknown block, which fills gaps of days. With a test estimator it took 65 KB, since
unknown rows kept the estimator's guesses for the sake of their district's sum. Guesses are now dropped where the
district is unknown too. Such a block is about 0.03 bytes a sensor.

## Bounds at any confidence

A row stores a standard deviation and the number of a shared curve, which gives both sides' offsets at six
confidences. The curves are copied into each block that uses them. That costs 0.03 bytes a sensor in an outage, and
means that a later release with other tails cannot change a published version.

## Views

The screened view and the first versions differ from what was read in few rows, or in rows that are cheap. So each is
an overlay of those rows, and district rows keep only the columns that differ. Every view decodes to the same types,
so tables and hourly values needed no second code path.

A district used to stay unknown for good if one of its sensors was. Its unknown sensors now take the prediction
interval of the others, and their bounds add as if their errors were one. That is arithmetic on the block, so it also
serves revisions and overloaded builds, and it replaced the rebuilding of a district's error from its sensors.

## Format 5: the likely range

A second deviation and shape for each row would have touched every overlay, hole and revision. Instead the curves have a
twin table, which the same `shape` indexes, and the estimator splits a shape until its rows agree on the likely range to about
a fifth. The split only copies the bound's curves, so no bound changed by a bit. District rows keep a second set of offsets.

The format's byte follows from the content: a part with nothing new is format 4 to the byte. So the codec needs no level, and
decoding and encoding gives the same bytes, which the archive relies on. An hour's tally does the same with its new columns.
