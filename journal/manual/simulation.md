# Detail behind docs/simulation.md

These passages give in full what [the manual's page](../../docs/simulation.md) shortens or leaves out.

This runs [`vicinal chaos`](../../docs/chaos.md), with its faults, readers and checkers, on a simulated operating system. The nodes with all
their processes, the gateways and the operator's commands are the real programs, down to SQLite and TLS. The clocks, threads,
sockets and syncs are simulated, so a seed gives the same history every time on one commit. It needs Linux and a checkout.

A **schedule** is four minutes of a city of six gateways, with about ten faults. Its seed also draws the site:

| Feature | Share of seeds |
|---|---|
| A spare | 30% |
| Added and retired nodes, and recuts | 15% |
| Four nodes | 7% |
| Three zones | 3% |
| Two cells | 33% |
| An archive, with evicted history | 26% |
| An upgrade from an earlier level. In two of five, the nodes begin on that level's own code, from Git | 29% |
| A [mixed fleet](../../docs/partners.md), with slow sensors and means | 28% |
| Windows of 60 s, for twelve minutes | 7% |

Beside the faults of `vicinal chaos`, it has these:

- Six kills in ten are **power cuts**. The machine reboots, and may lose or tear whatever it had not synced, names in a folder included.
- `overlap`: kills, stops, pauses, cuts, slow and lost disks and a wrong clock come and go at random, perhaps during an edit.
- `second-restarts`: with one replica away, another crashes or stops cleanly, and returns.
- `long-outage`: no majority for over a minute.
- `finish-upgrade` and `add-spare`.

| Option | Meaning |
|---|---|
| `--keep DIR` | Keeps each failure in `DIR/SEED`. `transcript.txt` lists the faults, and `site/data` has the logs, disks and record |
| `--fault KIND` | Only this kind. It may be repeated |
| `--mutants` | Takes out the fixes of earlier bugs in turn, and tries up to `--schedules` seeds to find each |
| `--processes` | By default one for each core. Each needs up to 1 GB |

Printing takes no simulated time, so you can add it to the code and replay the same failure. Any change to what the code waits
for gives the seed another schedule.

## Results

A schedule on three nodes takes about 40 s of one quiet core, which is 8 times faster than real time. On a busy machine, allow 75 s for the
average seed. [The journal](../whole-simulation.md) has each run, the earlier bugs that it finds and misses, and the new ones.

## What a schedule draws

A **schedule** is four minutes of a city of six gateways, with about ten faults, and takes 40 to 75 s of one core. Its seed also draws the site, which may have
spares, zones, two cells, an archive, partners' sensors or an upgrade under way. It adds overlapping faults, and power cuts that lose or tear whatever was not synced.
A traceback in any log also fails a schedule.

Printing takes no simulated time, so you
can add it to the code and replay the same failure.

## Short races

Races of a few milliseconds are found sooner by [the protocol's own
simulations](../../docs/chaos.md#checks-of-the-protocol), which aim their faults.

## Mutants

`--mutants` takes out the fixes of earlier bugs, and tries to find each.
