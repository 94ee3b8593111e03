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

- *Loaded windows are not handed over at a recut,* as a model reported whose daily alert stayed open. The blocks were
  [safe](#runs-on-real-nodes). But a new cell's worker dropped the loaded ones that it fetched from other nodes, so daily rules
  took their days for unknown. It now keeps them for those rules alone. It still [missed](bugs/daily-rule-misses-days-loaded-before-a-recut.md) days that the old cell had not read
  by the recut, if they are older than the windows that a new cell starts from.

## SQL

DuckDB's own Parquet reader checks no checksum: in the study it answered wrongly for 185 of 200 flipped bits. Checking all
files first would read five years for a query of one day. So the views are Arrow data sets that call back, and fetch and
check only the row groups that the filter admits. Rows are made by the API's own code, so there is no second formula for
bounds. The price is speed on scans of windows, where the study had 1.1 to 2.5 s for a day's ranking.

Ranking a day from `hours` is mostly imports. These are seconds of CPU for the whole command on a folder, in five alternate
runs on two busy cores, all with the same answer:

| | Median | Range |
|---|---|---|
| Before | 2.13 | 1.77 to 2.23 |
| Scalars with their types. To guess one, Arrow tried an import that failed, 960 times | 2.09 | 1.97 to 2.14 |
| Also no garbage collection during the imports, nor of their objects | 1.74 | 1.20 to 1.97 |

The profiler put two thirds of the scan on those failed imports, and misled: each takes 0.11 ms, so their 0.1 s is lost in the noise.

## Quick history without an archive

A sensor's day decoded 8,640 whole blocks. At first the cache kept the newest 75 spans in the archive's by-sensor table, for
2.4 more bytes on those spans. Keeping all spans so would raise a node's disk by 57%. Replacing SQLite by that table would
lower it, but would put every site through eviction's risks.

- **Older spans.** A third of their time reads and checks the blocks, and a quarter decompresses them, so tuning cannot
  give the tenfold that is needed. Reading them from the archive would make hot reads wait for the store. So the cache now reaches as
  far as a tenth of the free disk allows. It yields as the disk fills, so no disk needs to be larger. The price is 4.5
  core-seconds for each span that a new or upgraded node must build, at the lowest priority.
- **A footer for each row group.** Parsing one for all 196 took longer than reading the group. Keeping a day's footers parsed
  would take 54 MB in each worker, and help only a second read. So each group in the cache is a file of its own. A day's CPU in the
  worker went from 0.26–0.38 s to 0.15–0.29, lower in each of five alternate pairs, with the same bytes in the answer.
- **Evicted spans** keep one footer, for other programs. Fetching each one's manifest, footer and group in turn takes 0.24 s a day
  from MinIO. Reading the next page ahead would hide that, and was not tried.

`day` ran alternately at `1c2fe91` and `2848091`, with the node and the reads on three cores. Other tenants loaded the host from the middle of the
fourth run, as its unchanged evicted read shows, and the last two runs timed out.

| Run | A day from the cache | Evicted | Ranking from `hours` |
|---|---|---|---|
| Old | 0.43 s | 0.79 s | 1.27 s |
| New | 0.34 | 0.64 | 0.86 |
| Old | 0.35 | 0.58 | 1.04 |
| New | 0.32 | 2.08 | 2.09 |
| Old | 1.21 | | |
| New | 1.27 | | |

## Long reads

[Compacted days](reports.md) took a sensor's five years by day from 27 s to 10 on crowded cores, and a district's month from 0.38 s to 0.11–0.21.
A third of the CPU that was left went on listing 43,800 stubs again after each commit. With their totals kept, the five years take 1.8 to 2.3 s.

The first measure of a new node's month, 0.5 s, was wrong. The benchmark had cut the districts' files short, so the node found them damaged and read the spans.

## Memory

The lossy hour's peak went from 445 to 394 MB, counted in thousands of the kernel's kB. There were four peaks, and each hid the next:

| Step | Peak | Change | After |
|---|---|---|---|
| Rebuilding the blocks to check them | 440 | Batches of 3.5 million values, not 5, and `malloc_trim` before each | 356 |
| Tallies, with one piece an hour | 426 | At most 256 rows a chunk | 378 |
| Summaries and remainders | 409 | Written after the blocks are freed | Not measured apart |
| `hours.parquet` | 402 | Slices of 5,000 rows, not 16,000 | 344 |

Summing another view only for the rows in which it differs took the lossy hour's tallies from 58 to 36 s of CPU, with the same bytes.

## What was missed

| Target | Result | Why, and what would close it |
|---|---|---|
| A sensor's five years by day in 2 s | 1.77 and 2.28 s in two runs | 1.1 s is the 1,826 files, and the rest is 59 pages |
| A district's month in 0.2 s, on a new node | 0.21 s, with three nodes on three cores | |
| A sensor's day in 0.3 s | 0.32 and 0.34 s, from 5 s. Evicted, 0.54 to 0.97 s | Its 24 pages come one after another, and about half of the worker's time renders JSON |
| A day's ranking in SQL in 0.5 s | 0.86 s, and 2.09 on a loaded host, as a whole command on S3 | Importing Arrow and DuckDB takes about 0.5 s of it |
| Archiving raises the median wait by under a tenth | By 22% and 20%, from 0.32 s | That is with a backlog of 24 hours to archive and to cache, at the lowest priority. Without one, under 2% of windows meet the archiver, which was not measured apart. `SCHED_IDLE` might close it. It was not tried, since on busy cores it would give the archiver a fifth of today's share |
| Lossy: 6.1 bytes, 0.4 TB, 12 GB | 6.72, 0.84 and 14. With a whole-hour zone, 6.25 and 0.54 | See below |

A lossy tally takes 142 bytes, and 0.4 TB needs about 50. Most of it is 24 sums of offsets, each on a grid of 2^-26, which hours need to stay the same to the bit.

| Tried on the lossy hour | Result |
|---|---|
| Each byte plane compressed apart | 138 bytes a tally |
| Integers on the grid; with their planes apart | 131; 127 |
| Their magnitudes alone, with no cost for lengths | 117 |
| `shape` of exact rows set to the usual one | 0.349 bytes a sensor and window, from 0.354 |
| `rest`, `sd` and `count` split by byte, or plain | All larger than with a dictionary |
| Zstandard 16 for tallies (kept) | 6% smaller when calm |

So only coarser bounds for old hours would meet the target, and those would change published values.

## Runs on real nodes

`aqi36` was loaded on three nodes. One node was killed after 30 s, and the load after 60 s. A second load, with that node still down, added the other 6,455 windows. A third
added none. All 683,202 results equalled a replay's.

A site of two cells was loaded with a node down, recut into one cell on three new nodes, and loaded again. The old nodes handed over
and were killed, a spare replaced a new one, and another was killed. The 64,800 exported results were the same after each of those losses,
and so were the first load's report and its rows' counts in SQL. With no majority, `report` and `load` refused, and `sql` answered.

| Commit | `vicinal chaos --archive` | Faults; of the store or an eviction | Result |
|---|---|---|---|
| `d56b5bc` | `--gateways 40 --minutes 6 --seed 12805` | 12 | Passed |
| `a8d6be2` | `--gateways 16 --minutes 20 --window 5 --reads 10 --seed 4701` | 77; 14, of all five kinds | Passed |
| `899ad80` | `--gateways 16 --minutes 12 --window 5 --reads 10 --seed 4702 --nodes 4 --cells 2`, with only those five kinds, `restore-all` and `empty-disk` | 40; 29 | **Failed** on alerts, and not on history |
| `5bf31aa` | `--gateways 16 --minutes 12 --window 5 --reads 10 --seed 4703 --history 1200 --cells 2`, with only those five kinds, `old-disk`, `restore` and `damage` | 42; 27 | Passed |

In the run that failed, an alert opened as all nodes were restored, and was told only under a `restored` key. After a second restore it was told again under its plain key. And after one restore that took 26 s to
resume, on three cores shared with a benchmark, 12 messages came late, those shown by 3 s.
