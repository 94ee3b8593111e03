# What a read costs: wake-ups

At 500 newest reads a second, reads cost about 6 core-seconds a window on three nodes, against an aim of 2.3 with a median of 10 ms and
a p99 of 30. At a million sensors the read processes took 4.7, held 730 to 850 MB, and had a p99 of 4.2 s with a node killed.

Figures are from AMD EPYC virtual machines. *Shared* means that other jobs were running, which adds a third to a half.

## A wrong guess, and the floor

The profile showed 55% in the interpreter and 18% in the kernel, so I took Python for the cost. I took the tasks out of a read, a round
and a replica's answer, and began a round once four reads waited. The cost fell only from 6.3 to 4.7 (both shared, the first more heavily).

A server that only echoes a byte, woken 100 times a second, then took 219 µs for each. With 30 small functions on its path it took 351,
and with 100, 406. A process that has slept runs on cold caches, so the unit of cost is the wake-up, and not the line of code. 5,000
arrivals alone cost 1.1 core-seconds, and each round had five more wake-ups.

## Two changes, each by itself

Four variants ran side by side (shared, one run each). With no readers the whole was 0.8.

| Variant | Read processes | Replicas | Their wake-ups a window | All, core-s |
|---|---|---|---|---|
| Neither | 3.15 | 1.97 | 14,400 | 5.52 |
| The node's own answer lasts | 2.91 | 1.50 | 10,700 | 4.75 |
| Kept connections are read on a timer | 2.57 | 1.69 | 10,400 | 4.61 |
| **Both** | 2.43 | 1.37 | 8,100 | 4.17 |

**The own answer lasts.** Of the majority in a round, one is usually this node. Its yes now stands until its replica writes a byte to a
pipe, which it does before any serial changes, before it tells anyone of a fence, and when a store closes or a configuration comes. Each
round reads the pipe, after its reads have arrived, and still asks a peer. It is no lease: a suspended or paused node vouches for
nothing newer meanwhile, and no clock is trusted. Answers also lapse after 2 s, for the one change that has no hook, a rumour of a lost
plan. An earlier round turned down shared memory, as every change would have to update it. The pipe needs only "something changed", a full
pipe still says so, and the store has one place where serials move.

| Not chosen | Why |
|---|---|
| Send the withdrawal on the existing connection | It can wait behind a large message, so nothing orders it before a vote |
| Read the own vote from SQLite's index | It knows nothing of trust or fences |
| Let the read processes vote | Claims about history go to replicas, and two kinds of majority need not meet |

**The timer.** A newest read waits for the next round anyway, so its connection moves to a selector that is polled just before the round.
An earlier try blocked the whole loop, and so delayed handshakes. Here only connections that have made such a read are held. Every 40 ticks
it listens again, to notice readers in a loop. By simulation, a round at the fourth arrival gives 52 rounds a second, and a 15 ms tick 65,
at about the same median. But the first needs 167 wake-ups for the arrivals, so it was taken out again.

The tick is 14 ms, 7 in a crowd, and 40 at 18 cells, where cores are scarce. At a million, 14 ms cost the read processes 3.9 core-seconds,
and 40 ms 2.8 to 3.2 (one run each, shared), with medians of 13 and 27 ms.

## Results

`benchmarks/api/tail.py`, one minute, on a 32-core machine that ran the three rates side by side. The code changed a little between runs.

| Run | 500 a second: p50, p99 | Core-s more than with no readers | 10,000 a second: p99 |
|---|---|---|---|
| 1 | 9.2, 18 ms | 2.15 | 42 ms |
| 2 | 9.6, 20 ms | 2.51 | 62 ms |
| 3, with 2,000 reads a second to each load process, not 5,000 | 9.3, 18 ms | 2.25 | 29 ms |
| 4, and full collections put off. The host was short of cores | 11.2, 30 ms | 2.86 | 89 ms |
| 5, the same code | 9.2, 18 ms | 2.27 | 21 ms |
| 0.1.0's own bench, just before run 4, and as short of cores | p99 176 ms | 2.70 | |

So the aims are met on a quiet machine, with nothing to spare in processor time. Three wake-ups and a send for each of 2,100 rounds, and
5,000 answers sent, come to about 2 core-seconds at the shared machine's prices. Only fewer rounds, and so a longer median, would gain much.

## Smaller changes

| Change | Gain |
|---|---|
| No polling for plans or commits, and waiting readers share rounds | With only the observer, the read processes went from 0.15 to 0.05–0.07 core-s a window |
| A full garbage collection is put off while the process is busy | It stopped 10,000 reads a second for 38 to 46 ms in every 20 s |
| A peer that is ahead of a claim no longer waits 40 ms for it | Found by reading; not timed by itself |
| Arrow from slices and shared bitmaps, copied once | 40,000 sensors: values 2.0 to 1.0 ms, table 2.7 to 1.1, stream 1.8 to 0.8 |
| One heap, which gives large buffers back | 399 to 273 MB after whole windows at 40,000; 730–850 to 400–420 MB at a million |
| The port opens once the sensors are loaded | Not timed by itself. With everything, p99 with a node killed is 0.13 s at a million |
| `/metrics` writes its own samples | At a thousand districts it takes 70 ms, and holds other reads up for 11 |
| The history of 16 ids or more is made as Arrow, not through JSON | 9 µs a row before, at a million. At 40,000 it now takes 5, and 1 once its windows are cached |
| Tallies keep errors only for results that have any | An hour of 40,000 sensors: 3.5 to 1.9 s, to the same bytes (in steps twice today's size). Tallying in slices that fit the processor's cache gained nothing |

## Missed: cold hours, and a cheap export

A sensor's row lies in a compressed frame with all the others. Reading, checking and opening one costs 0.5 ms, so a day is 4.3
core-seconds, or 0.7 s on all six cores, before any overhead. It takes 1.3 to 3.2 s. A district's week is 60,000 summaries at 60 µs,
and takes 1.5 to 2.2 s (shared, with the builder off).
Reaching 0.3 s needs blocks cut into frames by row, which is a new stored format, or a second copy by sensor, which doubles the disk. Neither
was built. The builder now does the last week of districts first, which was ready 14 s after a start with no cache, and then the last day of sensors.

The export of one sensor for six hours has the same floor. The nodes spend 1.8 to 2.4 core-seconds (shared), and the client 0.8 to 1.0,
nearly all on imports. It no longer fetches any cell's list of sensors, which at a million were 56 MB.
