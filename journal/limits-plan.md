# What is left to do at the limits

[Watermarks and deadlines](hub-watermarks.md) are in. The rest is in four parts that share no source file, so they can be done at once.
Time each change by itself, in turn with the commit before it, on idle cores. Neither shape has been run at full size since 0.4.0.dev3.

| Target | Where it stands | Part |
|---|---|---|
| One broker: under 0.1% of live sensors first estimated | None, at 100,000 devices on one machine | 1 runs it at full size |
| Its median and worst wait: 1.6 and 6 s | 4.3 to 5.1 s and 10.4 to 11.3 s on one machine, nearly all in the hubs | 1, 2 |
| No result stays `overloaded`; a hub needs 1.2 GB | 23,712 to 71,136 stay; memory was not measured again | 4; 2 |
| 50,000 gateways through a kill, five times; 250,000 within 8 s | [No loss found, but the cliff is there](starved-nodes.md) | 3 |
| 800 gateways at the CPU of 0.4.0.dev2; `many` under 0.01% estimated | Not touched | 3; 4 |
| 10,000 alerts to a webhook in 15 s; reads within 1.5 s beside a CAP feed | Met in one run each: 11.4 s, and 0.6 s | 4 |

## 1. A hub's close

Files: `hub/reporting.py`, `summary.py`, `parts.py`, `agenda.py`, `uplink.py`. Trials: `benchmarks/hubs.py`, then `benchmarks/scale/one_broker_local.py`.

The sound hub's core-seconds a window, in one run of the local trial, where it has about 3.3 to 3.9. A live job's 0.5 took 1.2 to 5.2 s, since it shares the core and the interpreter with all the rest.

| | Calm | Its twin returns | Edits | A burst of late messages |
|---|---|---|---|---|
| The event loop: messages and copies | 2.2 | 2.1 | 1.7 | 1.9 |
| The live job | 0.51 | 0.57 | 0.42 | 0.45 |
| Late jobs | 0 | 0.61 | 1.03 | 1.33 |
| Merging and settling | 0.47 | 0.19 | 0.19 | 0.11 |
| All | 3.3 | 3.6 | 3.9 | 3.9 |

1. Sort and deduplicate an open window while it fills, so that the close only merges. `Reporter.merge` already packs loose blocks, and `job` sorts them all again.
2. Make and send reports cell by cell, dark cells first. `Uplink._finish` already tells each node apart.
3. Make a late job cost what it changes. Settled blocks are ordered by a hash of the id, so one late group reads the whole window.
4. Let no late job or merge run while a live one builds, and give late work a share of the time for all windows together. `GATHER_PER_WORK` rests only the same window.
5. Then run `one_broker.py` at full size, twice, and push on: undated messages, HTTP with TLS, a day's backlog from a tenth of the devices.

## 2. A hub's copies, lists and memory

Files: `hub/lists.py`, `mirror.py`, `twins.py`, `log.py`, `service.py`, `site/hub_store.py`.

1. An edit makes `Lists` and `Index` anew for the whole country, beside the old ones. Reuse the unchanged groups' arrays. `INDEXES_KEPT` is 3, so late readings under old lists can also push out the live index.
2. A wiped hub reads its broker's whole queue again though its twin has sent it those readings. In the local trial it was still 41 s behind half a minute after its start, and each such message makes a late job on both hubs.
3. It also decodes, sorts and packs every copied window only to settle it. Let a frame say that a block is settled on its sender, and store that as it is. A restart in mid-copy would then have nothing to take for due.
4. Pace a twin's feed by the live work. Then measure the peak memory of each of those.

## 3. Gateways' intake, and the cliff

Files: `node/ingest/`, `gateway/uplink/`. Trials: `benchmarks/scale/overload.py`, `bare.py`, `rows.py`.

1. Start from [the two cliffs](starved-nodes.md): workers that get no CPU beside intake, and gateways that turn to HTTPS when nodes are merely slow. Both show with 4,000 gateways on five cores.
2. Repeat `vicinal bench --light --gateways 50000 --sensors-per-gateway 8 --minutes 1 --history 0 --cores 2 --fault kill --seed 1501`. If it ends unrecovered, run it with a drain, by `roles.py`.
3. Intake is one thread, and took 20 of 30 core-seconds a window there. [Where the time goes](where-the-time-goes.md) has its profile.
4. [A city's extra CPU](a-citys-extra-cpu.md), and then 250,000 gateways at full size.

## 4. Builds, scheduling and alerts

Files: `replication/scheduling/`, `node/workers/`, `publisher/late_estimates.py`, `alerts/notify/`.

1. Results that stay `overloaded` are, in the local trial, exactly those that a calm block calls `no_neighbours`. `with_estimates` leaves an unknown result's reason alone, and its test demands that. Giving them the true reason needs a new version, and so a level.
2. Dark cells take 1 to 2 s to build, and are then built again by a second replica: 17 to 20 proposals for 15 cells.
3. `Gatherer._is_large`, `_returns_slowly`, `Backfill._lanes` and the `*_PATIENCES` remain. Random schedules now draw `large`, so run a few hundred, and then take those out one at a time.
4. Run chaos seeds 13003, 15001 and 15002 at 800 gateways on idle cores, with the workloads that first failed, and `--seed 4 --fault backlog-on-narrow-links`. Trace `many`'s estimates when a node dies.
5. After a restore, `WebhookSender._awaiting_ends` goes through all alerts for each district. The first CAP feed of 16,000 alerts takes 9 s. Try smoke over half a country.
