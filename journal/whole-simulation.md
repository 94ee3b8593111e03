# One simulation of the whole site

Testers found bugs where mechanisms meet. No simulator ran the real `Node`, ingest, gateway or read `Coordinator`, and `vicinal chaos`, which
does, cannot replay a failure or cut the power.

## Where to put the seam

| Option | For | Against |
|---|---|---|
| Pass a clock, a dialler, an executor and a disk to constructors | TigerBeetle's way | Some 140 lines read a clock, some 90 use a thread, and four servers use sockets directly. Those servers would be swapped out, and so untested. Chaos's faults would be written again. The level before could not run |
| Real processes that pass a baton, as Shadow does | Real kills and real modules' globals | A system call and a switch of process at every step. Threads would still need simulating |
| **Simulate the system behind the standard library** | No change to the product. `vicinal chaos` itself runs on it, so its new faults, workloads and checkers come free | It patches the standard library, so it needs its own interpreter. Processes share modules' globals |

Only the last was built. Its first whole run passed chaos's checkers, and its first replay gave the same history. The product got no seam.
Chaos got two overridable factories, for its supervisor and its network.

- **Threads are greenlets.** So blocking code runs as written: chaos's faults, `vicinal apply`, and the store's writer, which can be killed between a write and its sync.
- **A dead process is never collected.** Its `finally` blocks would run, and a crash would become a clean stop. That costs memory.
- **Sockets are real pairs** whose far ends the network holds. TLS, nested selectors and `os.read` then need no stand-ins.
- **Files are real,** with a record of what was synced. SQLite is followed by its statements, and not by a VFS. That trusts SQLite to recover from a torn log.
- **The level before** is unpacked from Git under another package name, so two releases share one interpreter.
- **Sources of chance that had to go:** hashes of strings and of tasks, keys and signatures, files' times, the order of a folder, and when the collector runs. TLS keeps its own, so delays
  depend on size only in steps of 4 KB. Two builds of Python gave one seed the same history.

Four values of the product are replaced, in `releases.py`: the boot's id, the kernel's clock status, the count of cores, and a module's global that names the process.

## Speed: the target of 20 times real time is missed

Seed 2 at `7dbc649`, with three nodes, took 37.7, 40.5 and 52.3 s on a quiet EPYC core: 8.7, 8.1 and 6.3 times real time. That includes imports, warming and judging.

The profile is flat. Of 46 s for one schedule on a busy machine, the kernel and network took 2.4 s, the selectors 1.2 s and the disk's record about 2 s. The
workers took 11 s, nodes' main processes 14 s, read processes 8 s and gateways 3.6 s. Much of that does not shrink with the city: heartbeats, and NumPy's cost
for each call.

| Tried | Gain |
|---|---|
| No `epoll` call unless something has arrived, and no trial to time the warming | Within the noise of the machine |
| 5 gateways for 8, half the reads, 5 rules for 8, 2 late sensors for 8 | None seen, on another seed. So most of the workload was put back |
| Debian's optimized Python | 44.0 s against 44.5 |
| Windows of 60 s | 11 to 14 times real time where 10 s gave 5 to 7, but fewer faults for each second of a core |

Free workers would give 1.3 to 1.5 times. The rest would take slower heartbeats, which changes what is tested. Neither was built.

## Earlier bugs

`--mutants --first 8` at `c56c703` found these, each under the faults that suit it. The same faults passed with the fixes in, on seed 8 or 9.

| Fix taken out | Faults | Schedules needed | Promise broken |
|---|---|---|---|
| Reads use the first list after an edit | `edit` | 1 | Nothing counts twice |
| Nodes follow a leap that the gateways share | `clocks-jump` | 1 | Exact equals the truth |
| `restore` refuses a replaced node's backup | `replace`, `restore` | 1 | A node recovers |
| With long windows, a restart stops publishing | `blackout` | 1 | Publishing resumes |
| A leap deletes a gateway's delivered reports | `gateway-clocks` | 2 | Results have no more than the spools show |
| A stopped cell's alert vanishes | `long-outage` | 3 | An alert never goes back |
| No commit is synced, which no release had | `blackout` | 2 | A version never goes back |

The code has moved on since most of those fixes, so a mutant brings back the old behaviour, and not the old lines.

Nine more were tried, and **not found** in two or three schedules aimed at each. They are not kept, so it is not known whether more would find them.

| Bug | Likely reason |
|---|---|
| A restarted node is safe to stop too soon; reads crash after a hand-over; a damaged file gives 500 | Two reads a second seldom meet the moment |
| A cut-off node fires a resolved alert again; a stall estimates live sensors | Chaos's checkers excuse windows without a majority, and a few seconds' repeat |
| One broken sensor opens an alert; nodes that boot fast publish the future | Later defences cover for the fix |
| A hold over a missed window is late; a spell in missed windows waits for late data | The thresholds must be crossed at just that time |

## What it found

- **A stopped cell's `dark` alert vanished** when a reader changed nodes, for as long as a disk was full. It took an outage of over a minute, which chaos never makes.
  [Fixed](lost-cells.md).
- **An upgrade from level 1 stalled after its first node.** Rules had gained fields. msgspec sizes a struct's header by its number of fields, even those that it omits, so the
  digest of a site's first settings changed. The new node never finished its start read. The digest is now taken from plain maps. A unit test pinned it, and had not yet been run.
- **Two `dark` alerts with one opening.** With windows of 60 s and an outage of 78 s, a district had the stopped cell's alert, cleared, and its block's own, open. Their ids
  differ and nothing goes back, but the checker allows one opening to one alert. It is seed 8002 at `eeb92a5`, and [has been fixed](bugs/dark-opens-twice-for-one-stoppage.md).
- **Left as it is:** reports of the windows around a clean stop come up to 40 s after the third replica is back, since gateways are told to ask again after 20 to 40 s.
  Asking sooner would multiply the load for as long as that replica is away. Two schedules ended in doubt by it, so `second-restarts` now begins only with time to spare.

Failures that were the tests' own:

- Chaos's faults of the archive took the first plan's replicas for the present ones, and `damage` found no file on a spare. Nobody had run those with spares.
- The time to resume asked for a newly closed window within 30 s, which windows of 60 s cannot give. The last missed window now stands in.
- `second-restarts` did not excuse the windows around a clean stop, which the guarantees do.
- `edit-one-down` went by an operator's folder that did not yet know a new spare for a registrar.
- With windows of 60 s, the mixed fleet's means were one window long. The nodes rightly published them, and the checker expected the weather.
- The faults of the archive struck before the upgrade that starts it, and compared answers that late means were revising.

## Runs

Most batches were stopped early, for want of cores. The first four ran while the simulation was being built, and their counts are approximate. One more was spoilt by a change of its code.

| First seed | Schedules | Outcome |
|---|---|---|
| 0 | 45 | 6 failed, by the tests' own faults of the archive and of damage |
| 1000 | 19 | 4 failed: the vanishing `dark`, and three by the tests |
| 2000 | 12 | 4 failed: three by the stalled upgrade, and one by late means in an evicted hour |
| 4000, with long outages only | 4 | Passed, with `dark` fixed |
| 3000 | 32 | None failed, and 2 were in doubt |
| 6000, at `c56c703` | 46 | 3 failed, by means of one window. One was run again with that mended, and passed |
| 7000, at `fe21271` | 16 | Passed |
| 8000, at `eeb92a5` | 11 | 1 failed, by two `dark` alerts |
| 9000, at `eeb92a5` | 10 | Passed, with 95 faults, at 53.5 s each |
| 400000, at `6b1589bf` | About 235 | 4 failed: [a late all-clear](bugs/held-message-waits-for-the-next-resend.md), [a false alert](bugs/late-report-frees-a-suspect.md), and two by the checker on long windows |
| 401000, at `861092af` | About 250 | 3 failed: [a late correction](bugs/missed-hazard-waits-for-the-next-long-window.md), one by the checker and one by its record |
| 402000, at `a61783e9` | 120 | 402118 failed, by [two `dark` alerts](bugs/dark-district-of-a-stopped-cell-is-dark-twice.md). Also, four unknown heat indexes rose to version 2 with no more readings. That is not traced, and no value changed |

The schedules in `tests/simulation` also passed with two other streams of chance in the kernel, and without AVX-512.

## What it replaces

The simulation of alerts is deleted. It had the same checkers, with stand-ins for the worker, the notifier and the reads, and no mutants. Its one fault that chaos lacked is `second-restarts`.

The others stay. A schedule of theirs costs a small part of one here, they aim faults at single messages, and some twenty files of tests are built on them. They also have `rebuild` and
`time accept`, which chaos's checkers would take for lost data.
