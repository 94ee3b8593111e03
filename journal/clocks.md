# Clocks that are wrong together

Following a shared leap, and retracting it unasked, was [given up after release 0.3.3](running-nodes-keep-their-time.md).

## The problem

The nodes used the median of their own clocks. Nodes share a source of time, so the median is often wrong with them.

| Fault | What 0.1.0 did |
|---|---|
| Running nodes leap a year, with no gateway heard for 30 s | Retention deleted all history on all three |
| Two nodes start an hour ahead | Published the future. After the correction "newest" stayed an unknown future window, and no alert opened |
| Nodes boot at 1970 | Published 1970 |
| One report stamped 30 days ago at a new site | Filled 259,200 windows from before the site existed |

## The decision

One structure answers all four: the **timeline**, the stretches of time that the site has run through. Nodes keep it
on disk and merge each other's.

- **A time needs a witness** before anything is voted on: 30% of the gateways, a peer that kept running, or, with no
  gateway at all, following on within 20 minutes of the timeline's end.
- **Retention counts only time that was run through.** No clock can make that pass faster.
- **Gaps are filled from the timeline's start.**
- **A step back into time that was leapt over is a correction.** The windows after it are retracted: moved to
  `retracted/`, and published again when their time comes with serials and versions above 1000.

## What else was considered

| Option | Why not |
|---|---|
| Delete when the gateways' clocks agree too | They can share the wrong source. One bad answer from a time server would delete for good |
| Delete at most one hour in each half hour | A young site loses everything in a leap of half an hour |
| Delete once enough later windows are stored | Filling the gap after a leap stores 35 days of them |
| A "lived time" that catches up at twice the real rate | It overshoots during a leap, and then takes the correction for a step into the past |
| Starting nodes adopt the gateways' time when theirs is later | Poles with no clock chip boot at the time of the power cut. Their readings would be filed in the past as exact. They are believed only against nodes whose clocks are before the timeline's end |
| Hide future windows by the clock, in every reader | The feed, the worker, the alerts and the read path each have their own "newest". A restart on files without those windows changes none of them |
| Retract through Paxos, with a tombstone for each window | Up to 35 days of rounds, and every reader would have to know tombstones |
| Start retracted windows at version 1 again | One version would have two values |

Following on was first 5 minutes. Three stories of the simulation restart every node after 400 to 800 s with no
gateway, and expect the gap to be filled. 20 minutes serves those, and is still under any difference of time zone.

## What black-box runs then found

| Run | What went wrong | Cure |
|---|---|---|
| Everything leaps 90 s for 50 s | Not taken for a correction, as the site had run for over half the leap since. Ten minutes of unknown results followed. An hour's error that lasts a morning is the same case | A step back as long as the newest gap undoes it, however long ago. Alert after 20 s |
| The same, two minutes later | Gateways found complete reports for the windows that had been leapt to, and dropped the real readings as repeats. After a leap of a year that would have come a year later | Once a node verifies its clock, a gateway drops what an earlier verified clock filed for windows still to come |
| Nodes boot a day behind | One unknown window of yesterday: it was begun by the wrong time, and voted on under the right one | A live window that is over a minute old is dropped. Beginning windows only at a witnessed time lost a new site's first one in the simulation |

## What it costs, and what is left

- History is kept longer than `retention_days` by the time for which the whole site was down.
- After a longer shutdown, nothing is published until one gateway with the right time reports.
- If nodes and gateways all step back into time that was run through, the nodes keep the old time for ten minutes,
  and then follow. Nothing is retracted, and publishing pauses until the clocks pass the newest window.
- A step back of under a minute is waited out.
- A recut that is made during a leap keeps its date, and later changes queue behind it.
- Clocks that all step back wrongly for ten minutes, by the length of the site's last shutdown, retract real windows.
  They are restored [if a node's machine sees the clocks return](bugs/clocks-return-while-nodes-are-down.md).
- Retraction is spread by heartbeats, not by consensus, and the Spin models leave it out. Two replicas that were down
  from before a retraction until after its last window could absorb late reports that it then sets aside.
  The files are kept.
