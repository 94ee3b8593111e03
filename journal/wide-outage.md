# A wide outage on many nodes

## The problem

With five million sensors on fifteen nodes, the bench's outage of 7.5% of the gateways fell mostly on one group of three
nodes, and 19% of estimates were unknown. Each group held one contiguous fifth of the map, to keep halos local.

## Were they unknown for want of time?

Probably not. That run did not record reasons, which the bench now does (`unknown_by_reason`). But an outage of 7,500 gateways
covers whole cells. A cell with no live gateway in it or in its halo has no evidence, however much time it gets. Over eight
outages of that city, such cells held 0 to 48% of the dead gateways, and 18% on average. This is computed from the cells,
and is not a live run. It needs evidence from beyond the halo, and not speed.

## Options

Groups take turns at the row of cells, in runs of some length. Each figure is computed from the placement, as the mean of
eight outages on fifteen nodes in three zones.

| City | Cells in a run | Busiest leader's share of the dead | Busiest group's | Halo copies sent, for each report |
|---|---|---|---|---|
| 100,000 gateways of 50, in 90 cells | 18, as before | 35% | 85% | 0.31 |
| | 6 | 27% | 59% | 0.56 |
| | **3** | 20% | 46% | 0.75 |
| | 1 | 20% | 33% | 1.26 |
| 250,000 gateways of 8, in 45 cells | 9, as before | 35% | 73% | 0.20 |
| | **3** | 31% | 57% | 0.35 |
| | 1 | 31% | 37% | 0.57 |

Runs of three get all that a leader can gain. Each report already crosses the network twice for its replicas, so they add 19%
to the traffic of reports in the first city, and 7% in the second. More gateways lie on a border between groups, too.
Three-node sites are unchanged, and an existing site gets the new placement at its next recut. It has not been run live on
fifteen machines.
