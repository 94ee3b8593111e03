# Devices with no gateway, as the site and the nodes see them

## The problem

A national network's devices send straight to a broker. Everything after the gateway, from cells and halos to reports and the estimator's clusters, is
keyed by gateway. A model that tried the product as a new user had to invent 41 gateways for 12,000 devices, and then saw those in outages and refusals.

## Groups

`init` puts such devices into *groups*, which stand in the list where gateways do. So no format changes, and Paxos, blocks and remapping are as they were.

- **Names** begin with a control character, which no gateway's id may hold. A prefix such as `~` would have broken any site that already used it.
- **Size.** Each district is halved until no part has over 64 devices. 250,000 devices of eight kinds in 100 districts gave 6,400 groups in 0.8 s.
- **Edits** keep every device's group, so a small edit stays a small patch. A new or moved device joins the nearest device of its district *in the old list*, which
  may be itself: a corrected position then changes nothing. A group is cut again past 128 devices. That took 1.2 s for the same list. Groups that shrink are never merged.
- A file's list is always grouped afresh when it is read, and `apply` groups it again against the list in force. So no code meets a sensor with no gateway.

## One sender

| Option | Verdict |
|---|---|
| A token for each group | Thousands of secrets on each hub, changing with each edit |
| The node unpacks a hub's request into a batch for each group | It would take the quick path for plain batches. But each group would be a clock, so one hub would outvote every real gateway, and each would need its own receipt and orders |
| **One batch, from a sender with a reserved name** | One token, clock, receipt and status, by the code that gateways use. It takes the slow path, which is a few thousand reports a window |

Three things did not carry over by themselves:

- `Batch.acknowledged` names no cell. For a hub it would have told a cell of a window that only another had stored, which reads as a lost disk. So a hub sends one for each set of replicas.
- A gateway's report under an old list is translated. A hub still has the readings, so its report is turned away and made again.
- Resend and release orders are each node's own, so a hub calls every node.

Hubs do not get the chain, whose settings may hold a webhook's password. They get an index of terms and routes, and fetch the list files that it names, patches included, a megabyte at a time.
Nodes know a hub only by its credentials, so adding one is no change to the chain.

## Screening

The screen takes a gateway whose sensors all leap for a faulty gateway. For a group that is a town in smoke. PM2.5 was raised by 130 at neighbouring devices among 12,000. Of 100 spots,
most of them were found odd in:

| Devices in smoke | 1 | 3 | 5 | 10 | 21 | 50 |
|---|---|---|---|---|---|---|
| Groups as gateways | 100 | 100 | 97 | 99 | 92 | 91 |
| **Each device by itself** | 100 | 100 | 13 | 2 | 0 | 0 |

So three devices in smoke, with no others near, are still taken for faulty. In a mixed site the many devices made the mean gateway look tiny, so that two faulty gateways would have passed as a wide patch. Each sort is now measured against its own.

## Bounds

The estimator sees groups as gateways, and was not changed. `vicinal synth national`, one hour, all estimates at 95%:

| Devices, seed | Window | Held | Unknown |
|---|---|---|---|
| 3,000, 1 | 60 s | 98.9% | 0% |
| 3,000, 2 | 60 s | 98.5% | 0% |
| 3,000, 3 | 300 s | 99.8% | 0% |
| 12,000, 4 | 300 s | 99.5% | 0% |
| 12,000, 5 | 60 s | 99.6% | 0% |

Groups end at districts' borders, so rural ones are small. One estimator test, of 1,000 mostly rural devices, wants a median width under 5 °C with invented gateways, and got 5.45 with groups.
So that test and the accuracy campaign keep their gateways, and `Network.hubs` chooses. The campaign has not been run with groups.

## Outages

An outage is of groups or of gateways, never both, since the crews differ. Groups that fall silent in one window join wherever they are, so that the loss of all hubs is one outage even across the sea.
Joining by `link` was rejected: that changes as hubs return, and an outage that had been told would have split.

At first an outage counted only whole groups. In a demo that cut 180 adjacent devices with no regard to districts, it named 39, as the others' groups each kept a live device.
`lost_devices.py` now reads each device's last window from the screen's memory, so the record needs only a count. Counting every overdue device was rejected: networks always have some dead ones, and
one would hold an outage open for ever. So a quarter of a group must have gone together, and fewer count only beside such a group, while it lasts. Adjacency alone was not enough for that, as it took an island 200 km off for a neighbour.
A part-silent group's spell begins when its devices are found overdue, at least 40 s after their last readings. A few beyond a cell's border are missed.

## The share heard

`observed` is part of a versioned result, and stays the share of all periods. The map shows the share of sensors that are on time, wherever a district has slow ones.

## Under faults

`vicinal chaos --devices`, on three cores that held the devices, the broker, both hubs and all nodes:

| Devices, broker | Faults | Messages | Result |
|---|---|---|---|
| 5,000, Mosquitto | 21 | 110,000 | Passed. The worst wait was 4.9 s |
| 50,000, Mosquitto, beside a test suite | 11 | 952,000 | No verdict: the checker hung. Its record passed the mended checker, but its waits were lost |
| 50,000, Mosquitto, the same seed | 18 | 951,000 | Passed. The worst wait was 10.0 s, and one window was first published with every device estimated |
| 50,000, the same seed, once hubs were sooner safe to stop | 14 | 951,000 | **Failed** for 109 devices in one window; see below |
| 3,000, Mosquitto | 3 `restore-all`, 2 `blackout`, 4 `hub-wipe` and 2 recuts | 48,000 | As the second |
| 3,000, the same seed | 8, and 2 recuts | 48,000 | Passed |
| 5,000, RabbitMQ with `mqtt.prefetch = 5000`, beside live tests | 13, and 2 recuts | 113,000 | Passed. The worst wait was 11.5 s |

The failure: cut apart, each hub had stored a report with its half of a device's posts. After the cut, one copied the other's half and handed it back with its own, both marked as stored.
So the other saw no need for a report, and the first was wiped before it made one. A hub now trusts that mark only if one block has a sensor's whole set.
The same run passed 17 faults with another fix, which sent owed blocks without the mark. That one lost, as it did not cover three hubs.

The checker tries every choice of windows for a device's readings. It let a refused post count in any later window, so a retired device gave it 2²⁶ choices. It also took two right answers for wrong:
a refusal after the last window, and a part-filled window of a fast device that had itself left out a reading.

## What is left

- `whatif` takes only gateways.
- Hubs have not met spares, zones or an archive, and their grey faults do not check what `status` names. Their chaos does not check bounds, versions or alerts.
- The chart's hubs have been rendered, but have never run on a cluster.

## Formats

`sensor.community`, `ecowitt` and `wunderground` are spelt out as JSON mappings when `inputs.toml` is read, and a form becomes JSON before it is queued. So the parsers, the hub's templates and a gateway that goes back a level need know nothing of them.
The field names are from payloads in public repositories and from memory. No real device was tried.
