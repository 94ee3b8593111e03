# One cell's loss stays its own

## The problem

A cell with no majority failed every read of the whole city, and the CAP feed. Its readers each held one of a node's 2,000
places for 3 s, so a crowd of 1,000 a second made a healthy node refuse 42% of the reads of its own cell. Only the watchdog's
silence told that the cell's districts had gone dark.

## Readers

| Option | Result |
|---|---|
| A fixed share of the places for each cell | Not built. One busy district would get a fraction of an idle node, and a group of three nodes loses several cells at once |
| **A cell may hold as many places as are free** | With k lost cells, one place in k + 1 stays free. It covers the first 3 s, before any read has failed |
| A breaker that lets one reader through as its trial | Not built. A lone reader with `partial=true` would be that trial every time, and wait 3 s |
| **A breaker with a shared probe** | Refusals and partial answers take 0.03 to 0.26 s, on six real nodes with one replica killed and one paused |

With both, 0 of 194 reads of the healthy cell were refused beside that crowd.

The first probe asked only for the cell's floor. A replica answers that from the peers that it heard lately, so on real nodes the
circuit closed again twice, and three partial reads in a row took 3 s. The probe now confirms a block.

## Partial answers

- An older plan's cell must not stand in for a lost one, or a district's newest window would go back.
- History drops an id from all its cells. An hour that spans a recut would otherwise get a wrong value under an old version.
- A node that confirms no cell refuses. Otherwise a node that is cut off would keep its readers, with empty answers.
- CSV is refused. A header does not reach a spreadsheet, and invented `unknown` rows would have no version.
- The feed already set ended cells aside. A partial stream does that for any cell, and resumes from its own cursor.

A test that followed the CAP feed's links found that each message still needed every cell.

## `dark` for a stopped cell

Alerts live in a cell's blocks, and a stopped cell makes none.

| Option | Trouble |
|---|---|
| An entry in the chain | A lost cell often takes registrars with it, and a restarted one cannot vote until it has heard most others. Entries also stay for ever |
| Another cell raises it in its blocks | That cell may stop too, and its state would no longer follow from its own summaries |
| Each node derives it, with no record | After a restart nobody knows what to end |
| **A small record that nodes merge** | Built. Two nodes may date it a window apart, and the later date then wins under a higher version |

Silence is counted in surveys that a majority answered, and not by the clock. Otherwise every long partition would end with all nodes
agreeing that the others' cells had stopped. One node that hears the cell vetoes it. A majority of all nodes also counts, since without zones the
registrars are the first cell's own replicas.

## All-clears after a recut

A new cell waited 30 windows for the last ones of its predecessor, so an all-clear came 250 s late if that had died. It now waits so long only for
a district of which it has inherited nothing. The all-clear came 10 s after it was due, as the other districts' did. That also ended the wait
after a recut in a site's first 30 s.

## `dark` on one node and not yet on the next

The whole simulation found that each node served its own file of stoppages. A reader could see an alert vanish for 3 s by changing nodes, and for
as long as a disk was full. Calling such districts `unavailable` was not built, since that needs a lease from the survey to the read process. A read now
has its node ask the others first, while any cell is overdue or has just returned. That costs it 30 ms, or 0.5 s with a peer paused.
