# The fixes to hubs' logs and values, on real processes

A model tester that did not write them read these fixes, and ran hubs, three nodes and Mosquitto as separate processes.
The gateway's part (refused posts, a damaged spool, listed periods) was only read, and its new tests repeated.

## What held

Each run had 28 devices, which sent dated and undated MQTT messages, dated posts, keyed posts that were sent twice, final means and late readings.
Hubs were paused, killed and wiped, and had bits flipped and a page zeroed in their logs. Every result had to be exact at the true mean.

| Run | Right | Not judged, as a keyed post was confirmed late |
|---|---|---|
| Two hubs, upgraded from 0.4.0.dev3 after the nodes | 434 | 6 |
| Three hubs, upgraded before the nodes | 519 | 5 |
| Three new hubs | 216 | 0 |

No judged result was wrong. With the fix below, a lone hub counted all 106 dated readings and final means through nine stalls, pauses, cuts and kills.
The new tests of failed syncs and full disks passed 8 times of 8 on busy cores.

## Finds

All four came with the fixes, and are fixed.

- [A tick that was sent again made hubs drop final means](../bugs/repeated-tick-drops-final-means.md).
- [An operator's file made a hub set its log aside](../bugs/file-named-site-sets-a-hubs-log-aside.md).
- [A log that was lost on a full disk went unnamed](../bugs/damaged-log-on-a-full-disk-goes-unnamed.md).
- [A wiped third hub sent the others their whole log](../bugs/wiped-third-hub-floods-its-twins.md). A few MB still pass.

## Changed tests

| Test | Verdict |
|---|---|
| `test_a_damaged_block_is_left_out_and_counted`, removed | Weaker: nothing showed that the rest of the window counts, or that the service names the loss. Both are tested again, in `test_values.py` and `test_log.py` |
| Two in `test_twins.py`, which restore a disk by `backup` | As strict. The assertions are the same |
| `test_nodes.py` | Stricter than in the release. One new assertion changed along with the rule for witnesses, and tests both outcomes |
| `world.py` | As strict. It relays as the real mirror does |

## Leads, by reading only

- A salvage keeps no row of format 1, as those have no checksum. A lone hub's older blocks are then lost, as in 0.4.0.dev3.
- A wiped hub may withhold its copies of windows that its twin retracted under 0.4.0.dev3, and name them as misdated.
- If the broker sends old ticks again while a hub holds a mean, the hub may name that mean as dropped, although its repeat counts.
- Not tried: a cluster of brokers, retractions beside a reboot, and the migration of a large log.
