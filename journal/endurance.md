# Years with nobody watching

**Question.** What expires, overflows or grows without limit? `benchmarks/endurance` has both runs. They shared three busy cores.

## Five years of daily changes

Three live nodes took up 1,825 mutes, 261 new sensor lists and 61 rotations, dated through five years.

| Found | Before | Now |
|---|---|---|
| Every configuration kept its own copy of the rules, kinds and nodes | 8.7 KB each in every process. The main one grew by 7 MiB a year | 1.5 KB, by `tracemalloc` |
| Working out gateways' schedules, on the ingest loop after each change | Quadratic in the chain: 0.1 s | Linear |

Open files stayed between 143 and 152. Threads rose from 17 to 31, and Python's pools limit them. The chain took 11 MiB on disk. Afterwards a
mute took 1.7 s, a restart 3.1 s, and a start on an empty disk with the first day's bundle 37 s. Those figures are from before the two fixes.

## A live hour

Windows of 2 s make it five hours' worth, with 16 gateways, alerts that keep opening and clearing, and 10 reads a second. One node, in MiB:

| Minute | Main | Worker | Read process | Its two children | Open files | Threads |
|---|---|---|---|---|---|---|
| 10 | 78 | 64 | 122 | 131 | 214 | 22 |
| 20 | 82 | 64 | 166 | 163 | 220 | 22 |
| 30 | 88 | 64 | 194 | 200 | 360 | 22 |
| 40 | 90 | 64 | 199 | 237 | 444 | 22 |
| 50 | 94 | 64 | 206 | 276 | 397 | 22 |
| 60 | 95 | 64 | 208 | 312 | 334 | 22 |

**It is not flat within the hour.** The children were still filling their caches of 128 MiB each. With the four caches of bytes cut to 2 MiB, the
read process had 89 MiB after 22 minutes, and its children 130. `tracemalloc` put most of the main process's growth in the last day's alert
records, whose number is limited. The jumps in open files are readers' connections, opened while other work starved the cores.

## Two hours

The same site ran for longer at 9208892, with a mute each minute.

| Minute | Main | Worker | Read process | Its two children | Open files | Threads |
|---|---|---|---|---|---|---|
| 40 | 89 | 59 | 199 | 238 | 240 | 30 |
| 70 | 96 | 60 | 211 | 358 | 316 | 30 |
| 100 | 102 | 60 | 215 | 474 | 240 | 30 |
| 138 | 107 | 70 | 240 | 594 | 332 | 30 |

Files and threads were flat, but the children passed the 390 MiB at which their caches should have been full. A cached block of 800 sensors took
18 kB and was counted as 10, so each cache could reach 240 MiB. The count now has the unpacked columns and Python's own share.

## Two hours again

At 0f25749, on one core. The children's figure is the least in the five minutes either side, since a third comes and goes to build hours.

| Minute | Main | Worker | Read process | Its children | Open files | Threads |
|---|---|---|---|---|---|---|
| 30 | 120 | 93 | 224 | 274 | 267 | 33 |
| 60 | 126 | 95 | 242 | 391 | 304 | 35 |
| 90 | 131 | 108 | 248 | 516 | 394 | 34 |
| 115 | 136 | 115 | 256 | 537 | 260 | 36 |

The children's growth nearly stopped at minute 84, when their caches were due to be full. **The node is still not flat:** each other process gained
0.2 to 0.3 MiB a minute, at five times the usual rate of windows and with a mute each minute. That was not traced again. By the end the one core was
saturated, and n1 did not give the closing status within 2 s.

## Traced

Thirteen minutes with `tracemalloc` on one node. This is the growth in the last five that were measured.

| Process | MiB a minute | Mostly |
|---|---|---|
| Main | 0.18 | Decoded alert states |
| Worker | 0.16 | The alerts' running averages, and their notes of recent windows |
| Read process | 4 | Rendered answers and decoded blocks, whose caches were not yet full |

The first two are near the growth seen above. They are meant to reach back a day at most, but no run has been long enough to show them level off.

## Counted

The whole-system simulation then ran with windows of 2 s, a read a second and a mute every few minutes. A model counted the entries of every dictionary, list, set
and cache that is an attribute of one of Vicinal's objects: on three nodes for 900 windows, and on one for 1,800 with its larger caches cut to a tenth or a hundredth.
These kept growing in a node.

| What | Process | Stops at |
|---|---|---|
| Ended alerts and corrections | Main, read | 20,000 windows of any size, which was [a bug](bugs/alert-records-fill-memory.md). Now 20,000 records |
| A table of districts for each edit | Main, read | Never. Now 16 |
| The last day's records, and what Alertmanager was told | Main | 5,000 and 40,000 |
| The alerts' notes and serials of windows | Worker | Twice the longest average, so two days by default |
| Blocks, answers, rows and rounds | Read, and its children | A size each |
| Configurations | All | Never, at about 1.5 KB an edit |

With the smaller caches and no daily rule, the one node's count of Python's tuples and dictionaries grew by 300 in the last 450 windows. On three nodes with
the full caches, it grew by 17,000 in 300. So the growth above was of things that had days left to fill. **No run has lasted until all were full**, and the count does
not see the allocators' own waste. Sensor lists also grew by one for each span. That fits the ended child that sums hours, which the simulation never frees, and twelve mutes alone added none.

## By reading

Certificates end in the year 9999. Call numbers have 64 bits. A retraction is refused before versions would pass 32 bits. The timeline and
the periods to resend have fixed lengths. The log of deliveries is never pruned, since it is the record of what residents were told.
