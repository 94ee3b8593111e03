# Details behind docs/archive.md

These passages give the mechanisms, rare cases and measurements that [the page](../../docs/archive.md) leaves out.

## Turn it on

Add this to `site.toml`, and run `vicinal apply SITE`. Until an `apply` has sent the table, a node goes by the one in
its own `site.toml` at its start. Applying a file with no table turns the archive off, and evicted history cannot be read until it is back.
[Finish any upgrade](../../docs/upgrades.md) first, since until then `apply` refuses a file with this table.

| Setting | Default | Meaning |
|---|---|---|
| `time_zone` | Unset | The zone, besides UTC, whose hours and days can be read after `window_days`. Unset, that is every zone whose offset is a multiple of 30 minutes, so Nepal's must be named. A named zone's days are the quickest to read, and naming one with a whole-hour offset saves room |

Keys come from `SITE/archive.keys`, or else from `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`. The file is like
`~/.aws/credentials`, with `[default]` and optionally `[mirror]`, which inherits no line. It reaches nodes in their bundles, and not by `apply`.
With no keys, requests are anonymous. No metadata service is ever asked, so instance roles do not work.

## What happens to an hour

The unit is the span of 360 windows, which is an hour at 10 s. A longer span is uploaded again after each of its hours.

| When | What | Afterwards |
|---|---|---|
| It is over, and quiet | One replica uploads it, and reads it back | SQL has it |
| After `hot_days` | Each replica rebuilds the blocks from the store, matches them to its own, and keeps only a stub | Reads go to the store. A new node, a backup and a restore copy the stub |
| Late data arrives | A replica fetches the blocks and revises them. The hour is uploaded and evicted again | The API has the new version at once, and SQL after `quiet_s`. The old objects go once no replica names them |
| After `window_days` | The windows are deleted, once all three replicas have dropped them | Hours and longer periods stay, in every view and at any confidence. So do past alerts and outages, without their order of repair. Windows read as never published |

Nodes also compact each finished day, of `time_zone` or else UTC, into a few files for long reads and [reports](../../docs/reports.md). Once the
day is evicted, these move from the node's cache to `days/` in the store. They hold nothing of their own, and are built again if lost or outdated.

Nothing is evicted or deleted unless there are two stores, or `durable` is set. A folder on a disk or in the memory of the node's own
machine counts as neither, and `vicinal status` warns of it. **After eviction, the history is only as safe as the store.**
Turn on its versioning, or use a mirror. `window_days` does not count time in which the whole site was shut down.

## When the store fails

| Fault | Effect | What to do |
|---|---|---|
| The only store is down or slow | Publishing, alerts and reads of hot days go on. Nothing is evicted. Evicted reads get 503, and late data for evicted hours waits | `status` gives the cause and the free disk. `vicinal_archive_lag_seconds` grows |
| One of two is down | Reads and late data go by the other. Nothing is evicted or deleted. New hours are still uploaded if it is the mirror that is down, but revisions and loads wait. SQL from the mirror alone may have an earlier `complete_until` | `status` gives the cause |
| It is full | Uploads wait. Reads, late data and deletion go on | Make room, or lower `window_days` or `retention_days` |
| A share is not mounted | A node that has seen it mounted counts it as down, and writes nothing there | Mount it |
| An object is lost or damaged | It is mended from the mirror, or by a replica that still has the blocks. Failing both, its reads get 503 | `status` names the hour and the object. Put it back |

Nodes look at each store every 15 s, and each replica checks every object once in 30 days. A node deletes nothing until a
store has answered since its start. Stores note the latest `hot_days`, `window_days` and `retention_days`, so nodes that were
restored to shorter ones keep the history, and `status` says so.

## Move it, or add a mirror

When a store is new, emptied or back from an outage, the nodes look there for every evicted hour, and copy what it lacks
from the other store or a former one. `status` is unhealthy until that is done.

To move the archive, copy all of it, and then change `url` with `apply`. Keep the former store until `status` is
healthy, since hours that were archived or revised after your copy are only there. SQL reads it meanwhile. If the nodes can no longer read it,
`status` names those hours: copy it again.

## After a restore

At each start, and when a store appears, a replica takes up what the archive has and its own disk lacks, before it fills or revises any archived hour. So
nodes that were [all restored](../../docs/maintenance.md#back-up-and-restore) get back everything that was archived. If the store is down, they
publish the present. Earlier windows and all changes wait for it, or for `vicinal apply --accept-loss`.

Hours that were built under a change which the nodes lack wait for it too, and `status` says so. `vicinal apply` from the newest folder
brings the change, and `apply --accept-loss` gives it up. Until then other changes are refused, even mutes. Giving up a mere move of replicas, such as a spare's taking over, costs no result built at level 4.

Nodes never replace archived results by ones that lack some of their readings. They cannot take up a span that was built under any other change which
was given up, nor a window of which they have since had other readings. The store then has the only copy, which SQL gives. The API has the
nodes' own results, which stay on their disks, and `status` warns. After a lost recut, `complete_until` stays before that span.

## SQL

It prints CSV with a header, and needs no running node. It checks every byte that it reads, and prints no rows if an
object is lost or damaged. Comparing `window_start`, `scope`, `kind`, `stat` or `id` with constants
lets it skip the objects that cannot match. `COPY (...) TO 'file.parquet'` saves an answer. A span with
[retracted](../../docs/clocks.md) windows is left out until it is uploaded again. It asks any running nodes for their retractions, and waits 2 s for one that hangs.
With an old folder and no node in reach, it cannot know of one that its store has missed, so `status` warns while a store may have.

## Reading the files directly

The other files are for Vicinal alone.

## Loading old history

It runs a [recording](../../docs/recordings.md) as `replay` does, with the site's sensors, calibrations and cells of that time, and
has the running nodes commit the results. For times before the site began, those are its first ones. Sensors match by
id and kind. Gaps are estimated. Of the alert rules, only [daily ones](../../docs/heat.md#rules) count these windows. Otherwise they
are history like any other, and move with their cell.

It fills only windows that the site has passed and never published. It leaves out, and names, those that have results,
those in a deleted period, and sensors that the site got only later. If it does not know one at all, `load` stops
before it commits anything, unless you give `--leave-out`. So it can be killed and run again. Put all sensors of one
period in one recording, since a second cannot add to its windows. Those are all from its first reading to its last, so
give periods that lie far apart a recording each. Months can be loaded one by one: where only an ordinary pause between readings
parts a recording from published windows, `load` fills that too. If it adds to a span whose windows `window_days` has deleted, that span's
hours get 503 for a few minutes. It cannot add to one that `window_days` would now keep.

## Sizes and times

For 40,000 sensors and 10-second windows, by `python -m benchmarks.history MEASURE SCENARIO FOLDER`. In `calm` every
reading arrives, and in `radio` many are lost. Sizes are scaled up from one replayed hour (`hour`).

| | `calm` | `radio` |
|---|---|---|
| Bytes for one sensor's window, in one store | 2.8 | 6.7 |
| The same, with `time_zone = "UTC"` | 2.8 | 6.3 |

Times are medians for `calm`, on three cores of an AMD EPYC that ran other work too. A range is of two runs. A node's first such read also starts a
worker, which takes a second or more.

| Task | Time | Measure |
|---|---|---|
| A sensor's day by window, evicted to MinIO on the same machine | 0.5 to 1 s | `day` |
| `vicinal sql` ranks a day of all PM2.5 sensors, from `hours` | 0.9 to 2.1 s | `day` |
| The same, from `windows` | 25 to 27 s | `day` |
| A district's month by hour, evicted to a folder | 0.11 to 0.16 s | `years` |
| The same, on a node that has just joined | 0.21 s | `replace` |
| A sensor's five years by day, evicted to a folder | 1.8 to 2.3 s | `years` |
| `vicinal report` of a year, evicted to a folder | 25 to 35 s | `report` |
| An empty node fetches a year of stubs and six hot hours | 27 to 28 s | `replace` |
| The median [wait](../../docs/performance.md#the-wait) while 2-core nodes upload and evict a backlog | 0.39 s, against 0.32 s without | `wait` |

Without a backlog, a node archives for under a minute an hour when calm.

A node caches its newest spans by sensor: at least 75, and as many as fit in a tenth of its free disk, or about a fifth for
`radio`. With 500 GB free, that is 48 days of 40,000 sensors. Older days that are still on its disk are read block by block, which
takes about 5 s for a sensor's day. A sensor's days in a zone other than UTC and `time_zone`, and its lowest and highest hours, are read span by
span, which takes about 5 s for a year.

## Sizes with and without a time zone

These are for 40,000 sensors and 10-second windows, scaled up from one replayed hour by `python -m benchmarks.history hour SCENARIO FOLDER`.
In `calm` every reading arrives, and in `radio` many are lost.

| | `calm` | `radio` |
|---|---|---|
| Five years in one store, with 35 days of windows | 0.12 TB | 0.84 TB |
| The same, with `time_zone = "UTC"` | 0.09 TB | 0.54 TB |
| A node's disk at any age, with `hot_days = 2` | 6 GB | 14 GB |
| The archiver's peak memory | 265 MiB | 385 MiB |

On three shared cores of an AMD EPYC, in `calm`, a sensor's evicted day takes 0.5 to 1 s to read (measure `day`), and a year's
report 25 to 35 s (`report`). [The journal](archive.md#sizes-and-times) has more times.

## Cores of a load

It uses every core, unless the recording has late outages. A month of 12,000 devices takes [about 15 core-hours](../loading-in-stretches.md), of which one is serial.

## Reading the files from Python

```python
from pathlib import Path

import duckdb
import pandas


def newest(root, name):
    def beside(path, file):
        return path.with_name(f"{path.name.split('.')[0]}.{file}")

    paths = sorted(Path(root).glob("spans/*/*/*.json"))
    manifests = {path.parent: path for path in paths if not beside(path, "retracted").exists()}
    files = (beside(path, name) for path in manifests.values())
    return [str(path) for path in files if path.exists()]


hours = pandas.read_parquet(newest("ARCHIVE", "hours.parquet"))
windows = duckdb.read_parquet(newest("ARCHIVE", "sensors.parquet"))
means = duckdb.sql(
    "SELECT id, kind, stat, window_start, (q / scale)::FLOAT + rest AS mean FROM windows WHERE reason = 0"
)
```
