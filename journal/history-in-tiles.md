# A sensor's day, from tiles

A day of one sensor among 40,000 took 0.7 to 0.8 s as Arrow when cached. Each hour cost a Parquet group of 100,000 values, each 360 windows a request,
and the rows went through JSON. The newest hour was never cached, and one revised window voided its whole hour.

## The design

- A **tile** has 5,760 values: 16 rows of a whole span, or more rows of fewer windows. It has the curves that it uses, so it is one read with one checksum.
  A sketch kept curves in a mapped file beside it, which could not be checked without reading them all.
- A tile counts **for each window that still has its serial**. A revision sends only that window back to its block.
- The newest two spans get a further file once 24 windows lack tiles and have stood still for 30 s. So about 30 blocks at most are read.
  Merging small frames into an hour's file would have saved building twice, but each frame has a fixed cost at every read.
- From level 4, one job reads up to 25 hours and one claim confirms them. If that is false, or the span is evicted, the read goes window by window as before.

## Figures

`benchmarks/api/day.py`, on a machine with a load of 30 to 48, while the nodes built their other caches. Each is the median of five sensors. The old release ran first, and then the new one on the same
site. All rows were equal.

| | 0.4.0.dev2 | Tiles alone, at level 3 | With one page |
|---|---|---|---|
| Arrow | 691, 830, 842 ms | 640 | 19, 34, 39 |
| JSON | 492, 535, 591 | 419 | 111, 118, 148 |
| CSV | 588, 754, 846 | 643 | 74, 101, 129 |
| CPU to build an hour | 3.5 to 4.9 s | 1.1 to 1.9 | |

**A wrong guess:** that the rows were the cost. Tiles alone gained a fifth, and the rest came from dropping the work for each window and page.
The aim was 30 ms. The worker's part is 15 ms on that machine, with no hot spot: dictionaries of 8,640 serials are a quarter. Arrays for those would be the next step.

With no tiles at all, as just after the upgrade or beyond what the disk keeps, a day still takes seconds.

**The cost is disk.** Over 48 distinct windows tiles took 116% of the blocks' bytes, or 3.7 a value, of which curves are 22%. On the staged day they took 28% more than the old cache. For means alone, compressing each
byte plane apart would save 9%, differences 13%, and the archive's decimal grid 22%. None seemed worth the time at each read.

The first version could end a page at a recut or at a span's edge, so an hour could come in two pages where it had come in one. A test caught it, and no page is now shorter than before.
