# The record of outages

## The problem

An outage must be one incident across cells, be told once, and be kept. But late data takes its gateways out of `silent_gateways`, cells
decide their blocks apart, and a builder may lack the block before its own.

## Options

| Option | Why not |
|---|---|
| Incidents decided by the registrars | A second consensus, and a store of its own to back up, repair and archive |
| Only each window's silent set in its block | A month's list would read 260,000 summaries of each cell |
| Incidents in the alert state | They would need its merging of forks, and its inheritance at a recut, and still be cut at the cells' borders |
| **Pages of spells in each live block, grouped by the reader** | Chosen |

A builder that does not know the last few blocks starts a new page, and the reader joins spells that touch. That one rule covers a restart,
an empty disk, an edit and a recut, so nothing is inherited or merged.

Pages end by size, and otherwise daily. With hourly pages, one gateway that stayed dead for a year would have cost each reader 8,760 reads.

Neighbours join only if they fell silent within 30 minutes of each other. Without that, a gateway that had been dead for a month would swallow
a substation's failure beside it, and nobody would be told. The cost is that a slow spread can be two outages.

Outages are told by the first cell's replicas, from the read process. Alerts avoid that process, but an outage needs confirmed blocks of every
cell, and its order of repair needs a worker.

## What was wrong at first

- **A hold of 30 s.** Heartbeats are due after 25 s, but a gateway looks only every 2.5 to 7.5 s, and keeps clear of a close. On a real site a
  gateway that heard nothing was therefore announced as unreachable. The hold is 40 s, and a test ties it to the gateway's constants.
- **Dropping every short spell.** The property test found that an outage which had been told could vanish, if a builder restarted just before its
  end. A spell that begins with its page is now kept.
- **Recuts.** An outage that ended in a new cell's first window was dated a hold too late. And when a recut gave the first cell to other nodes, those told the
  last day's outages again, since they asked only each other. They now also ask the nodes that spoke at the time.
- **The live test,** which failed once in ten runs on busy cores. It killed its gateways just after the site's start, when one cell had yet to hear one
  of them. So the outage was told 22 s after the kill, and the test revived the other before its silence counted. The test now waits until all report, and until
  both silences count. Its assertions and limits are the same.

## The order of a past outage

Late data overwrites the bounds that an order rested on. A revision already kept the first rows, and lacked only the first covariances, so it now
keeps those too, in windows with a silent gateway. Any node can then work out the order of the outage's peak, to the digit as it was given then.
Storing the order itself lost: the publisher would spend up to 5.6 core-seconds on it, and one cell cannot rank an outage that spans two.

Lists once ranked only eight cells' outages, since each needs its cell's whole block. Most outages are of one gateway, which needs no order and so no
block. The others are ranked once and cached, and a page of past ones ends early if that is slow.

## Known limits

- Each live block repeats 20 to 35 bytes for each silent gateway, where a reporting one with 50 sensors takes over 200. So a wholly dark cell's
  blocks are over twice their former size. Windows that are filled in have no record.
- Receivers are not told when an open outage grows. Alertmanager's summary follows it.
- A verdict that is undecided for another reason counts against any outage in its district.
