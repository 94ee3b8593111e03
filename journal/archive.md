# History in an archive

## The problem

Each of three replicas kept all history: 0.5 to 1 TB a year each, for 40,000 sensors. Replacing a node took hours for each
year that it held, the only control deleted everything, and there was no SQL. A design study by a model measured the
layouts and catalogues below on release 0.3.3. All other figures are from `benchmarks/history`, on three cores of a busy
machine. Sizes are in bytes a sensor and window.

## The format

| Means alone, by the study | Calm | Lossy |
|---|---|---|
| Floats, plain | 3.40 | 3.70 |
| Floats, byte stream split, by sensor | 3.08 | 3.32 |
| A scaled integer and a remainder, by window | 2.66 | 3.17 |
| The same, by sensor (chosen) | 2.37 | 2.88 |
| The integer alone, which loses bits | 2.24 | 2.25 |

- **Blocks come back byte for byte.** Then "nothing was lost" is one comparison of hashes, and a revision needs no second
  code path. Only the sensors' columns and the curves are taken out of a block. The rest stays opaque, so block format 5
  and places arrived while this was written and cost one name in a list.
- **A manifest, and no table format.** Delta Lake and Iceberg would add a second commit protocol beside the replicas'. In
  the study, Iceberg's 186th commit took 1.3 s.
- **Tallies are not Parquet.** They have 74 columns, whose footer would be larger than the few rows that a history reads.
  The hourly cache had a chunked format for this, and the two now share one. Other views are stored as an XOR.
- **Half hours by default.** A site has no time zone, and what is deleted cannot be had again. Halves double the tallies:
  0.100 against 0.052 when calm. `time_zone` gives that back.

## Wrong guesses

- *A span is an hour.* It is six minutes at 1 s and fifteen days at 3,600 s, and at 70 s it is aligned with nothing. So
  tallies are cut where hours begin, an open span is uploaded after each hour, and SQL sums the hours that spans share.
- *SQL can go by a listing.* A lost manifest then looks like a period with no windows, and the answer is silently shorter.
  Hence the progress file.
- *Eviction needs a majority to record the pointer.* That only protects deletion. Asking all three replicas at the time of
  deleting does the same with no new state. An old disk or a backup may name a deleted generation either way, and adopts
  its successor.
- *Expiry needs a floor that nodes agree on.* It is just one more manifest, without the windows' files. The rule for
  deleting then makes the longest `window_days` hold.
- *`[archive]` is each node's own business.* A model testing as an operator edited `site.toml`, ran `apply`, and was told
  that nothing had changed. `apply` now carries it. The same tester found that tmpfs passed for a remote store, and that a
  paused store took 13 to 28 s to refuse, as three replicas each tried twice.
- *A loaded block with no alert state raises no alert.* The review of the past took it for a block whose evaluator had
  failed, and issued corrections. Loaded blocks are now marked.
- *The first chaos run tested the store's faults.* It passed with no read refused: the reference read had warmed a node's
  cache, and the others borrowed from it. The reference now has another cache key.

## SQL

DuckDB's own Parquet reader checks no checksum: in the study it answered wrongly for 185 of 200 flipped bits. Checking all
files first would read five years for a query of one day. So the views are Arrow data sets that call back, and fetch and
check only the row groups that the filter admits. Rows are made by the API's own code, so there is no second formula for
bounds. The price is speed on scans of windows, where the study had 1.1 to 2.5 s for a day's ranking.

## Quick history without an archive

A sensor's day decoded 8,640 whole blocks. The cache now keeps the newest 75 spans in the archive's by-sensor table, for
2.4 more bytes on those spans. Keeping all spans so would raise a node's disk by 57%. Replacing SQLite by that table would
lower it, but would put every site through eviction's risks.

## What was missed

| Target | Result | Why, and what would close it |
|---|---|---|
| A sensor's five years by day in 2 s | 27 s, beside a node that was filling in a month | It opens 43,800 objects, at 0.3 ms of CPU each. Sixteen threads did not help on a folder. It needs tallies compacted by month, which is not built |
| A sensor's day in 0.3 s | 0.31 and 0.53 s in two runs, from 5 s. Evicted, 0.7 s | Of 0.33 s in the worker, over half renders JSON, and a quarter reads Parquet |
| A district's uncached month in 0.2 s | 0.38 s, from 10 to 17 s | The same 720 objects. With no archive and no cache on any replica, it is as slow as before |
| A day's ranking in SQL in 0.5 s | 1.1 s, as a whole command on S3 | Importing Arrow and DuckDB takes about 0.5 s of it |
| Archiving raises the median wait by under a tenth | Not measured | The archiver is a child at the lowest priority |
| Lossy: 6.1 bytes, 0.4 TB, 12 GB | 6.2, 0.49 and 19, with a whole-hour zone | Tallies take 0.61, where the study had 0.39 without the other views and the likely range |
| Archiving in 400 MB | 370 calm; 445 lossy | It holds the span's decompressed blocks. Smaller slices and a fixed mmap threshold, together, took lossy from 505 |

At `d56b5bc`, `vicinal chaos --gateways 40 --minutes 6 --seed 12805 --archive` passed its 12 faults, and a slow store did refuse evicted reads.
