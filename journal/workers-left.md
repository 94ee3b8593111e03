# Memory, a third replica with no model, and what is left for workers and reads

The figures are from one run each, on three shared cores of a machine with a load of 50 to 180. [`vicinal load`](loading-in-stretches.md) has its own note.

## Memory

`experiments/memory/measure.py` runs one cell's three replicas in one process. The cell has 51,000 sensors with its halo, eight days of habits, the city's worst outage, and flapping gateways.
A standby's objects are 76 MB: habits 20, history 19, and then some hundred arrays of under 3. A leader's are 91.

| Each by itself | Anonymous MB | Mapped MB | CPU s, leader's last ten builds | Blocks of 61 windows |
|---|---|---|---|---|
| As it is | 305 | | 9.5 | |
| 32-bit arrays for 11 tables, and no second copy of the places | 294 | | 9.3 | The same |
| One tree for each kind, shared by the screen and the estimator | 300 | | 9.0 | The same |
| History and habits in mapped files | 190 | 114 | 9.1 | The same |
| The same, written out and dropped from memory before each build | 190 | 40 | 9.2 | The same |
| No model on the third replica | 243 | | | The same |

**None was taken, and the aim of 2.5 GB a node is left to the other savings.** The patches are in [experiments/memory](../experiments/memory).

- I guessed that 32-bit arrays would give a fifth, as the sketch had counted 45 MB of 64-bit ones. But most of those are floats, and narrowing them changes bounds. The integers give 4%.
  An index that overflows would show only on a site far larger than the comparison's.
- One tree gives under 2%, as only a leader's screen has one. The screen would then measure in the estimator's units, so ties between neighbours could fall otherwise, as on a grid.
- Mapping moves 38%, or about 1.1 GB of a node at a million (computed). Dropping the pages cost no time that could be seen on this disk. But until the kernel is short they stay resident, so a node is no smaller.
  And a worker would then wait for a slow disk in the middle of an estimate, and die of a bad sector. It needs the faults of `vicinal chaos --grey` first. It is the one to take if memory is what limits a site.

## A third replica with no model

With [the patch](../experiments/reserve), the third replica gives only summaries to its alerts and outages while both peers can publish. It loads the standby's model as soon as either cannot.

| For that cell | As it is | With the patch |
|---|---|---|
| Three replicas' memory | 305 MB | 243 |
| The third's CPU, of about 39 s for all three | 2.4 s | 0.55 |
| The standby's first build, at a takeover | 1.3 s | 1.4, and 0.19 for a snapshot |
| The third, until it has built its first window | The same 1.3 s | 2.3, after it has fetched 42 MB |

So it saves a fifth of the memory, and 5% of the CPU in the darkest cell. In a calmer one that may be a sixth.

Six schedules of the whole simulation passed, with 44 faults, and so did 16 faults of `vicinal chaos`. But the model was dropped only after 30 s of cover, which that chaos run never had.
With 5 s, two schedules passed, one with 54 s in reserve, and so did five faults of `vicinal chaos`. On those busy cores the third replica was woken after 8 s with no fault at all: a peer need only be unable for a moment.

**It was not taken.** At a million, a node is third in six cells of 86,000 sensors. One failure would have it fetch 420 MB and spend 10 core-seconds (computed), just as the standby takes over and must make those snapshots.
A second failure of a worker in that time publishes `overloaded` where today it publishes estimates. Every step of a rolling upgrade would pay the same, and the patch lets `/safe-to-stop` count a replica that has no model.
A restored model also differs a little from one that followed every window, so published bounds would change.

A standby that absorbs a window late would save one absorb of about 30 ms for each cell while gateways flap, and pay it at a takeover. That was not built.

## Reads

Profiled again, and nothing cheap was left.

- **Points.** A batch of 20 in one cell takes 39 to 49 µs each without HTTP. The C is 35%, result objects 17%, joining the kinds' rows 13%, and bounds 11%. So no step in Python would give more than 8 of the 133 to 204 µs that a point costs at a million.
- **A sensor's day** took a median of 26.5 ms as Arrow at 1,000 sensors, of which the worker has 10. Opening and unpacking 25 tiles is half of that, and the Arrow table a fifth. Before the tiles were built, it took 5 s on those busy cores.
- Districts and sensors were not profiled again. [The kernel and TLS](reads-in-batches.md) are half of their cost.

## Commands and routes, small and large

29 routes and 14 commands were timed on staged sites of 1,000 and 40,000 sensors, with 26 hours of history. Most commands take 1 to 3 s, of which imports are one. Most routes take under 0.15 s.
A whole window of the large site takes 0.1 s as Arrow, 0.3 as CSV, 1 as JSON and 2 as GeoJSON.

| Gap | Cause | Before | Now |
|---|---|---|---|
| `vicinal devices`, small site | It read a whole hour of windows for each sensor that the newest window lacked. Among slow devices that is most of them. It now searches back from the end | 3.7 and 4.5 core-s | 1.7 and 2.0 |
| `export --step hour`, two hours of the large site | Each page of 200 sensors hashed the whole list three times | 5.5 core-s in the command | 2.9 |
| The same, in the nodes | 200 requests in turn, each through JSON | 6.5 core-s; 29 s in all on busy cores | Left |
| A sensor's hours, that export and `report`, before the hourly cache is built | The builder has the lowest priority, and starved on those cores | 3 to 8 s; the commands were stopped at 100 s | Left. With the cache, 0.04 s, and 18 s for `report` |

On the large site, `devices`, `spots`, `backup`, `bundle` and `publish` were not timed, and `whatif` and `mute` only there. Nor were the desk, `air`, `sql`, or the commands that change a site.
