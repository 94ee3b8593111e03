# Reading with one node down and another restarted

The reads of exact rows that are described here were deleted when [exact results became revisable](revising-exact-results.md).

A replica that restarts cannot tell an old disk from a current one, so it is trusted only with windows that began
after its boot, until it has caught up from both peers. With the third node down it never does. No majority can then
confirm an older window. Release 0.1.0 answered 503 to all history, and to a fresh change feed, whose cursor describes
35 days. The map went dark just when a second fault made it matter.

| Option | Why not |
|---|---|
| Serve old windows from the replica that has caught up | It may have committed a block that no peer has. If its disk is then restored, a reader sees exact version 2 and later partial version 1. A Spin model finds this |
| Trust the restarted disk | It may be a week old |
| Wait | The third node may be away for days |
| **Serve the rows that are final** | An exact row never changes. It is safe once this replica has committed it, has caught up, and *afterwards* saw a peer's disk hold it too, since any one restore then fetches it again |

The model needs each of those conditions. The peer need not be trusted, so it answers from its files.

**The floor** is the first window that a majority of the reachable replicas is trusted with. It is asked for before the
read, not after a failure: with the third node's packets dropped, a failed confirm takes 2 s. One restarted node beside
two healthy ones has a floor of zero, and borrows as usual.

**A history with rows left out must say so**, as a missing row otherwise means "not published". It has `final_before`.
CSV has nowhere to say it and an export would be silently short, so both refuse. A screened row can change although
it is exact, so it is never final.

**The feed** watches only windows from the floor on, and never replaces the cursor's snapshot while it does. What the
reader missed therefore still differs from its snapshot after the recovery, and is sent then. A fresh cursor has no
snapshot of the past at all. Giving it an empty one was the first idea, but 35 days would then have looked new.
When the floor moves, the stream ends and the reader resumes, which is simpler than changing modes in place.
Revisions of windows older than a fresh subscription are not sent if they fall in that second between the two streams.

# Reading under many configurations

Rows are positions, so a block read under another list gives another sensor's value. Everything that is keyed by rows
now goes by the configuration that the block names. Blocks can step back to an older list for a window, so history is
cut into runs of blocks, and an hour's sums are kept for each list and merged by id and channel.

The hourly cache was one SQLite file a cell. A flipped bit in a key or in the schema raised errors that its handler
did not expect, and gave 500s for good. It is now one file a span, named by the span's digest, with a checksum on its
contents and on each chunk. A bad file is deleted, and the builder sees that it is missing. That took less code
than handling SQLite's errors.
