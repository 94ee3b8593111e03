# Sensor lists that are never read whole

## The problem

Every process of a node decoded the whole city's list, and the main one made a route for every gateway. At ten million
sensors a node took 48 s to serve reads and held 4.9 GB. A dry run of retiring one sensor took 339 s and 7.8 GB, and the
edit would have been one Paxos value of 124 MB.

## Options

| Option | Verdict |
|---|---|
| One content-addressed file for each cell, fetched outside Paxos | A prototype started in 10 s, with 1.9 GB. It needs its own transfer, quorum, repair and backup, and two tables for the whole city besides. Not built |
| A mapped cache that each node derives from the old file | No new format, but every node decodes the whole list at every edit, and its processes need a lock. Not built |
| **One file, stored in the form in which it is used, and patches** | Chosen. Signing, sending, repair and backup are unchanged, as a list is still one part of its configuration |

Rows are grouped by gateway and not by cell, because a cell's layout is exactly its gateways and its halo's. One order thus
serves layouts, rosters and routes, and holds no placement. A patch replaces whole gateways, and holds all changes since its
base, so a question never looks at more than two files. Past a tenth of the gateways, the list is stored whole again.

A mapped file that is overwritten in place, as by copying a bundle over it, would crash the process that touches it. So each
question first compares the file's inode and times, and files under 4 MB are simply read. A node maps
[a copy](bugs/overwritten-list-ends-a-process.md) of its bundle's lists.

## Results

Ten million sensors and one node of fifteen, by `benchmarks/scale/lists.py` and by timing single calls. Each is one or two runs
on a busy machine. The figures for 0.3.3 marked * are from an earlier profile on the same machine.

| | Before | After |
|---|---|---|
| Until the read port answers | 48 s* | 7.6 s |
| Memory, with 33 empty models | 4.9 GB* | 3.2 GB, of which the two workers have 2.05 |
| Dry run of retiring one sensor | 339 s, 7.8 GB* | 23 to 28 s, 2.4 GB |
| `init` | 224 s, 5.8 GB* | 310 s, 5.8 GB, on full cores |
| The list on disk | 342 MB* | 427 MB |
| Routes, at a start or an edit | 10 s* | 0.34 s |
| Search for an unknown id | 3.4 to 4.4 s* | 0.05 s |
| The credentials' part in a heartbeat and a status | 48 to 51 ms | 0.01 ms |
| The halo table, on the event loop | 1.4 to 1.5 s at every change | 0.3 s, and only when gateways change cells |

The dry run has three changes, which were not timed apart: a plain CSV is read by columns, positions get their medians only
if some gateway is wide enough to have a stray, and lists are compared by a hash for each gateway. Its floor is about 2 s, to parse
500 MB. Most of the rest, and of the memory, is a Python string for every id.

## A real edit, and a node that is asked about every cell

With six of the fifteen nodes running, retiring one sensor took 49.5 s and 2.5 GB. Half of that time went on reading 200,000 gateway files, which
every later `apply` or `mute` would have done twice. Each figure below is one run.

| Change | By itself |
|---|---|
| A note in the site's folder says what the gateways' files were last brought up to. Only patched gateways, and files that are missing or have changed since, are read | About 25 s a pass to 1.8 |
| Arrow picks out the ids that need a check in Python, and columns grow in place | Reading the list: 11.1 to 7.7 s |
| Smaller blocks of CSV, sorting in place, and fingerprints before the old list is touched | A dry run: 2.3 to 2.17 GB |
| Centres are worked out one axis at a time | 2.17 to 2.00 GB |
| A cell that a patch leaves alone keeps its layout. Each had been made again, only to be found the same | About 60 ms for each cell, in every process that has it. Not timed under load |
| A layout's ids are one string | 73 bytes an id to 12, by count |

A real `apply` then took 25 and 29 s in two runs, and 2.3 GB, which misses the 2 GB.

Dropping the mapped list's pages after a pass would lower the resident size by 0.3 GB. It was taken out again, as those pages are the
system's cache either way.

A read process now loads the other nodes' cells on a thread, 10 s after its start. The first read of all districts would otherwise stop it for
8 s. That takes it from 0.64 to 1.3 GB, which any node that serves the map would reach anyway.

## Under 2 GB for `apply`

| Change | By itself |
|---|---|
| A plain list's ids are one string, as a layout's are | A dry run at ten million: 1.94 GB to 1.42, and 24.7 s to 25.3, once, side by side. At a million, in three runs on a quiet machine: 0.34 GB to 0.28 and 2.3 s to 2.4, with `init` unchanged |
| The collector does not track credentials | Medians of seven on a quiet machine, with 200,000: a first reading 0.80 s to 0.68, and a full collection after a change 153 ms to 14. Under a running node's thresholds, reading is no quicker |
| Packed ids are iterated without slice objects | Hashing two million: 0.82 s to 0.62, as medians of three on a busy machine. Reading their list on a quiet one: 2.19 s to 2.15, which is within the noise |
| Looking for quotes in a whole column at once | Reading two million rows: 3.77 s to 3.75. Not kept |

With the first two, a real `apply` took 1.60 and 1.63 GB. It took 30.1 and 36.7 s, on five cores that the nodes shared and a busier machine than
before. So the target for memory is met, and that of 30 s was missed in both runs.

**A node's start still misses 1.5 GB.** Up to 0.35 GB of its 1.7 to 1.9 is mapped pages of the list, which the system can take back. Credentials are
0.11 GB in each of two processes. A cell costs the read process 6.5 MB, and a worker 18 MB before its model and 27 more for an empty one. No array of those 18 MB is
over 2, so narrowing a few would not close the gap.

## Still growing with the city

- A read process holds every cell's layout: 5 MB each.
- A recut sends the whole list. Every header still lists each cell's gateways: 2.5 MB on disk for each change.
- A move of replicas, or a change of kinds, has `apply` read every gateway's file once.
- A list with quotes, labels or calibrations is read by rows.
- The main and read processes each hold all credentials, and take 0.7 s to read them again when one changes.
- A list of format 1 is converted in memory by each process that opens it, until the next edit of the sensors at level 2.
