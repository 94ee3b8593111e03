# `vicinal load` on every core

## The problem

A month of 12,000 slow devices took 14 hours on one core, in 60 s windows. A profile showed a second case that nobody had timed. `vicinal init` gives that list
300 s windows, in which a device has several readings. Those are filed one by one with a gateway's code, so a window took 3 to 4 s, or about 9 hours a month.
Filing is then 76% of the time, closing 16%, and estimating and learning 6%. In 60 s windows, estimating and learning are three quarters.

Everything ran in order, since estimates rest on eight days of habits, and suspects on the screen's memory.

## Options

| Design | Serial part | Results | Taken |
|---|---|---|---|
| Days side by side, each from nothing | None | Suspects, habits and long outages are forgotten at each seam, so exact rows change too | No, and not built |
| One process learns in every window, and others estimate | 0.4 s a window (computed), or 5 hours | The same | No, and not built |
| File hubs' devices with a hub's vectorised code | | A hub and a gateway judge a missing reading by different rules, so rows could change | Not built. It is the way to cut the 300 s case's CPU |
| **Filing by shares of gateways** | Dealing out the rows | The same to the bit | Yes |
| **One process follows, and copies of it build stretches** | Screening and absorbing | Only estimates differ | Yes |

The follower screens and absorbs every window, and estimates none. Every 48 windows it learns, and its models are pickled for a worker, which builds those windows in full.
A snapshot would not do, as it omits some of the state. A pickled copy builds the same bytes as its original, which a test checks. It has 35 MB and takes 0.2 s.
The first stretch is learned from in full. Kinds of up to 80 sensors are learned from in every window, since their hold-outs run on from one to the next.

A recording of under 192 windows, one with late outages, and any on one core go the old way. From two cores up, their number changes no byte.

## Time

From `benchmarks/loading.py`, on three shared cores of a machine with a load of 100 to 180. These are CPU times, of one run each, without the nodes.

| 60 s windows | CPU a window | Serial | A month: core-hours | Serial |
|---|---|---|---|---|
| 1,000 devices, one core | 0.246 s | All | 3.0 | All |
| 1,000 devices, in stretches | 0.321 | 0.024 | 3.9 | 0.28 |
| 12,000 devices, in stretches | 1.28 | 0.069 | 15.4 | 0.83 |

Reading a month's file through beforehand adds 0.07 serial hours, scaled from six hours of it. So **a month takes about 55 minutes on 18 or more such cores, by calculation. No month was loaded.**
In 300 s windows the serial part has a fifth as many windows. The follower has since stopped judging alerts and outages, which were a tenth of it.
What is left of it is the screen, 30%, district rows that nobody reads, 20%, and absorbing, 20%.

A small network gains little, since the follower learns in every window. For 40 devices with places, the serial part was 0.033 s of one core's 0.054, and all CPU 0.120. All 330 blocks were the same to the byte.

On three live nodes, a load of 1,000 devices was killed after 31 of its 400 windows. A second run loaded the other 369, and a third none. Each node took about 5 core-seconds in all.

## What it does to results

Every count, mean and error of a sensor that was heard, every suspect and the screen's whole state were the same as on one core, in all 480 windows of a country with a power cut.

Estimates differ in what is fitted. A stretch starts with a fresh kernel, but with fewer hold-outs behind its calibration. Each cell below is one core, and then stretches.

| | Error | Median width at 0.95 | Held at 0.8, % | Held at 0.95, % |
|---|---|---|---|---|
| Country: temperature | 0.310, 0.310 | 0.825, 0.871 | 93.7, 94.4 | 99.1, 99.4 |
| Country: PM2.5 | 2.65, 2.65 | 10.1, 10.6 | 93.8, 94.3 | 99.1, 99.3 |
| `front`, 2,000 sensors: temperature | 0.257, 0.257 | 8.52, 8.53 | 99.8, 99.8 | 100, 100 |
| PM2.5 | 8.69, 8.73 | 316, 316 | 98.5, 98.7 | 99.9, 99.9 |
| Noise | 2.22, 2.22 | 27.5, 27.6 | 98.7, 98.7 | 99.7, 99.7 |

In `scattered` they were within 0.4% too. The same share was known in all. Districts' bounds were not scored, and no run was longer than eight hours.
