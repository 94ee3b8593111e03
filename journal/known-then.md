# What was known then, and what may reassure

## The problem

A model tester saw the map call a spot "Good" in green while its bound reached 331 µg/m³, and list a suspect under "Known then" that only
late data had shown. "Known then" had been fixed once before, panel by panel. Each reader of a block chose for itself which parts to take as
first published, and three of them (the frame, a sensor's answer and past verdicts) took today's suspects. A fourth, a spot, was found only
by reading the code.

## Where the first suspects come from

| Option | Result |
|---|---|
| Work them out from the rows as first published | No new format. But a suspect that was silent has no flag in its row, and one that late witnesses cleared loses its cause and stand-in. Outages have both |
| Keep the first block whole | Exact, but doubles every revised window |
| **Keep the first list, and the first stand-ins, only if a revision changes them** | Exact. It needs block format 7, at level 4. A revision that changes no suspect costs nothing |

For a window that was built below level 4 the first option is used, and only for suspects that were surely listed. The page says that
the list may be short. `api/query/first.py` is the one place that does this.

An estimate's neighbours needed no format: a revision used to drop them, and now leaves them. Earlier releases read only those of silent
sensors, so they see no change. A revised block stays as large, in that part, as the first was.

A window that was filled in afterwards was known to nobody then. "Known then" shows no value for it, and takes the alerts of the last live
block. The search for that block reads back span by span, for three spans at most. Bisection would be quicker, but could skip a short
run between two shutdowns and give an older state as the last.

## Words and colours

| Option | Why not |
|---|---|
| A range, as "Good to Hazardous" | It still leads with the reassuring word |
| Colour by the top of the bound | Bounds leave room for an unseen fire, so any outage on a clean day would look like one |
| Grey for every estimate that spans two bands | It hides a plume that the estimator does see |
| **The worst band's words; grey only where a mild colour would be unsupported** | Chosen |

## Known now

The first plan was only to mark a verdict's figures as old. But the node already judges the window again to find corrections, so the map's
route gives the new figures wherever they moved. Daily rules, darkness and notices are not judged again, and are marked. A wrong guess was
that this was all: an open page also never asked for the verdicts again when late data came.

## Ties in the order of repair

A memory in the page would have held the order still, but "Known then" could not have repeated it. So gains within 5% of the best go by id,
on the node. Two gateways whose gains differ by about 5% can still swap. In six cities of 100 gateways (`benchmarks.outages.order`, seeds 11000 to
11005), the first tenth of the repairs took away the same width in four, and more in two: 39% for 32%, and 57% for 53%.
