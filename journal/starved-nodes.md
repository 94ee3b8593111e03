# Nodes that are short of CPU: are readings lost?

**The question.** A run of 50,000 gateways on three 2-core nodes, with one killed, had 13 late windows and had not recovered by its end. The last versions lacked 514,310 results whose readings had come on time.
[Another run](timings-of-level-4.md), with 1% of packets dropped, lacked 20. `vicinal bench` reads its last answers 6 s after the last close, so neither says whether those readings ever count.

**The trial.** `benchmarks/scale/overload.py --sensors-per-gateway 8 --minutes 1.5 --kill --drain 12` starves a smaller site, and kills a node. It checks every answer two minutes after the last measured window.
Each row is one run on five cores of a busy machine. The last three also dropped 1% of all packets. A calm node of 4,000 gateways uses about 0.6 core-seconds a window.

| Gateways | Further options | What nodes had | Late windows, of 9 | Results that lacked readings at the end |
|---|---|---|---|---|
| 6,000 | `--starved 6 --loops 8` | One core between them and eight busy loops, for a minute | 5. Up to 99% of a window was first unheard | **None** of 1.3 million |
| 4,000 | `--starved 4 --loops 0 --rivals 3` | 0.7 to 1.1 core-seconds a window each, also while draining | 9, by 20 to over 60 s | **None** of 1.0 million |
| 4,000 | `--starved 4 --loops 0 --rivals 7` | About half of that for 100 s, and then whole cores | 9. The first five were not read within 60 s | **None** of 0.7 million |
| 6,000 | `--starved 4 --loops 0 --rivals 6` | About as little, also while draining | All. No window was published for 280 s | All, since the CPU never came back |

In the second and last rows the busy loops ran to the end, where the script now stops them. The third run also had one history read that gave no rows, which was not traced.
A first run of 15,000 gateways says nothing: its gateways' processes were starved too, and sent their reports 160 s late.

**The answer.** Wherever nodes had or got back the CPU for their load, every reading counted. A gateway keeps a report until it is acknowledged, and a node until a block has absorbed it.
So the lacking results were most likely late, and not lost. The runs of 50,000 have not been repeated with a drain.

**What is wrong all the same.** A site that is short of CPU falls off a cliff, where it should slow down.

- In the second row the main processes took 0.6 to 0.8 core-seconds a window, and had the reports within 13 s from the second window on. Workers, at a niceness of 7, got 0.1 to 0.3, and read processes, at 9, about 0.1.
  So windows waited 20 to 60 s for work that takes under a second. `LiveScheduler._hurry` pauses intake for a late block, but only that of HTTPS, and not datagrams.
- In the last row gateways had turned to HTTPS, and their logs were mostly of closed sockets and handshakes that timed out. Nodes stored almost no reports.
- Estimates for `overloaded` results wait until the node is no longer pressed, so in the second row they never came.
