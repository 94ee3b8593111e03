# A correction before the next close

## The problem

A hazard that came and went in missed windows was told by the next live block. So it took the catch-up, the fill, up to a window, and that window's wait.
On windows of 60 s that broke the promise of 30 s by 22 s (simulation seed 401171). On windows of 10 s and crowded cores it did so by a few (chaos seed 15001).

## Options

| Option | Trouble |
|---|---|
| The live window waits for the missed ones | It delays a present hazard for a past one, and helps only just after a close |
| A revision of the newest block carries it | Readers and the archive take a block's records to be the same in every version |
| Each dispatcher works it out from its own disk | Nothing is agreed. If late data then undoes it, no builder knows that there is something to take back |
| Tracks link to a record in the filled-in block | Its time would lie in the past, so a reader who pages from the last poll would miss it |
| **The block that closes the gap carries it, only to be sent. The next live block lists it** | Built |

The builder of that block reviews the gap from its disk, with a reviewer that it then throws away, so a lost vote leaves no trace. It does so only if some verdict in the gap is `over`.

A later review counts an early correction as told only where it is no longer true, and so takes that part back. The rest it finds as before. A spell with the same windows keeps the early record,
so its id and key are the same, and a webhook gets it once. No early correction follows one that said otherwise, since a review could not tell which came last.

The first version looked for such blocks in `State.gaps`. Seed 401171 then failed as before: a window whose first proposal was lost is in no gap. The dispatcher now also remembers the holes behind each newest block.

## Limits

- It needs level 4, as an earlier builder would not take one back. **Seed 401171 has its outage at level 2, before its upgrade, and so still fails.** The same site and outage at level 4 failed with the same 121.5 s, and now pass.
- Rules that average over more than 90 windows, and gaps over 30 windows back, wait for the next close.
- `/v1/alerts` lists the correction only with the next live block, and gives that block's close as its time.
