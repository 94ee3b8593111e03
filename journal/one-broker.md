# A country on one broker, at full size

250,000 devices of eight sensors sent 25,000 messages a second to one Mosquitto. Behind it were two hubs and fifteen 2-core nodes in three zones, each on its own virtual machine.
The devices and the observer had a machine each, which makes 50 cores in all. `benchmarks/scale/one_broker.py` is the driver. A tester (a model) ran it.

## The runs

Two runs of 0.4.0.dev3 (2aa65bc0), from a cold start, with an MTU of 1,500, 20 ms between zones and a queue of five million at the broker. Each hub had two cores.
The wait is until a cell's districts were read, and there were no other readers.
The machines' network is a tunnel on their own cores, and their speeds differ by up to a factor of two.

Both runs killed and wiped one hub in window 25 or 26, and started it 30 s later. Both cut the power of a zone, with five nodes and that hub, for 60 s. The second also moved one device in window 15.

**A mistake in the first:** the copied bundles had not been synced, so the power cut emptied that of the hub and damaged one node's. The hub stayed down. The other's power was then cut too, so windows 51 to 53 had no hub, and are left out of the third row.

| | First, 60 windows | Second, 52 | Target |
|---|---|---|---|
| Cells' windows later than 15 s | 0 of 2,700 | 0 of 2,340 | None |
| Wait: median, 99th percentile, worst | 2.8, 7.2, 9.0 s | 3.3, 7.6, 9.3 s | 8 s at worst |
| **Live sensors first published as not exact** | **2.8%** | **12.1%** | 0.1% |
| Results that were lost, wrong or absent at the end | 0 of 120 million | 0 of 104 million | None |
| Estimates that held, in a calm field | 99.99% | 99.99% | 93% |
| Results still `overloaded` at the end | 187,464 | 387,848 | None |
| A hub's memory | 1.2 to 2.1 GB | 1.2 to 2.5 GB | The manual's 1.2 |

So nothing is lost, but **the whole country is published as estimates while its readings are on their way.** That happened at all three returns of a hub beside a sound twin (one or two windows each),
at the edit of one device (1.7 million sensors), and in the first three windows of both runs. It happened in part with one hub down, and once at the burst of late messages.

## Where the time goes

The second run. **The limit is about 0.8 s:** a hub waits 0.25 s for stragglers, its close is 0.6 core-seconds on two cores, and then come three round trips, a build of 0.1 s and the read. A calm window takes 3.6 times that.

| Seconds after the close, in the median window: half of the cells, 90%, last | Calm | 7.5% dead | One hub down | A zone down | A hub returns |
|---|---|---|---|---|---|
| Gathered, or given up | 2.7, 3.1, 3.4 | 2.0, 2.7, 3.5 | 3.9, 4.8, 5.6 | 4.2, 5.8, 7.5 | 2.4, 2.9, 3.0 |
| Built | 2.7, 3.2, 3.6 | 2.1, 3.3, 4.6 | 4.2, 5.7, 6.4 | 5.1, 7.3, 8.1 | 4.1, 5.4, 6.5 |
| Chosen | 2.8, 3.2, 3.6 | 2.2, 3.5, 4.7 | 4.3, 5.7, 6.5 | 5.2, 7.4, 8.2 | 5.0, 5.7, 6.6 |
| Read | 2.9, 3.3, 3.7 | 2.3, 3.6, 4.9 | 4.4, 5.9, 6.6 | 5.4, 7.5, 8.3 | 5.2, 5.8, 6.7 |
| Builds a window, for 45 cells | 91 | 60 | 88 | 90 | 46 |
| Those with no report at all, and thrown away | 45 | 4 | 41 | 43 | Published |
| Seconds from gathered to built, summed: thrown away; kept | 49; 5 | 12; 14 | 70; 20 | 92; 43 | 1; 71 |
| Nodes' time until 90% were read: workers; other work; stolen; idle | 39; 14; 1; 46% | 23; 15; 4; 58% | 35; 13; 9; 43% | 46; 15; 5; 34% | 37; 14; 9; 39% |
| The surviving hub's machine: busy; stolen; idle | 41; 6; 53% | 40; 11; 49% | 34; 20; 46% | 31; 2; 67% | 39; 13; 46% |

Shares are from the five nodes and one hub whose samples were saved. That hub's machine had four cores, so 50% is full. Disks were busy for under a tenth of the time, and softirq took 1 to 3%.

**The last cells.** In calm windows they were last to get the hub's reports. With devices dead, they were the dark cells, which take 2 s to build. With a zone down, they waited behind drafts.

**The causes.**

1. Nodes guess from past delays when a group is silent, starting at 2 s and never past 5 s (`Arrivals.due_s`). A hub's close takes 2 to 4 s here, and 9 to 10 s while its twin catches up or its list changes. A hub knows when it has finished a window, and does not say.
2. Nodes draft as soon as reports seem to have stopped, even if none has come. So each estimates a whole cell in most calm windows, and throws that away. It is nine tenths of their building.
3. A hub does all of a window's work after the close, and copying to a twin or taking a new list competes with it.

[Hubs' watermarks](hub-watermarks.md) have since ended the first two. [The plan](limits-plan.md) has the third.

**Smaller finds.** A power cut soon after a hub's first start leaves `clock` and `clock.copy` empty, and `status` then says to check the disk (both runs). A long queue that had room was named as a possible overflow (both), and once made the site unhealthy.
The Python client raised `Damaged` when one node answered 503 for its damaged plan, and asked no other node.

## On one machine

The tester's three scripts showed the same fault with 100,000 devices, three nodes, and hubs that have a third of a core each. No run lost or spoilt a result.

| Trigger | Runs that failed | Controls that failed | What a failing run showed |
|---|---|---|---|
| A wiped hub returns, four times | 3 of 3 | 0 of 2 | One to three windows in which nearly all live sensors were estimates |
| One device is moved, five times | 3 of 3 | 0 of 1 | One such window |
| The first readings come | 1 of 1, and each other run had such windows too | 0 of 1 | Up to three such windows |

With a whole core for each hub, a return failed in one run of three, and one edit passed at 100,000 and at 200,000 devices. So the fault needs hubs that are near their limit, as they are at full size.
The windows around the burst of late messages, 19 to 22, were often estimates too, and mostly in runs with a trigger. The scripts do not judge them, and that is not traced.
`benchmarks/scale/one_broker_local.py` now has all three triggers in one run.
