# After a gateway got a new disk, the smaller part of a window was dropped

- **Found by:** A model tester.
- **How it showed:** Four readings near 60 were published. Six near 11 came through an empty disk, and replaced them.
- **Cause:** Nodes took each sensor from its fullest report, as if that held the others.
- **Fix:** For each part-filled sensor, report format 6 gives the periods that have a reading, and the readings' own
  mean. At level 3 a block keeps these, and parts that share no period are added up. No spool needs an identity, so an
  old copy of a disk works too. Parts that [overlap](overlapping-parts-lose-half-a-window.md) stay partial.
  Sending every period's value would make those exact too, but would take about four times the room.
- **Cost:** About 10 bytes in a report and in a block for each part-filled sensor, and their handling on the main path.
  A sum that is still partial has the error of its least certain part.
- **Test:** `tests/publisher/test_parts.py::test_parts_that_share_no_period_are_exact_in_whatever_order_they_come`.
- **Script:** `new-gateway-disk-drops-half-of-a-window.py`.
- **Measured:** For 3,200 sensors that lose 5% of their readings, a report grew from 1,187 to 1,395 bytes, and a block's detail from
  11,797 to 18,831. Its build took about 2 ms more, on 7 to 15 ms (three alternating runs, on busy cores).
- **Then:** A model tester restarted a gateway whose last report had been only in memory, so two parts shared the spooled
  readings. A block now keeps a sensor's earlier parts too, and takes a shared one out (`restart-during-dead-disk-loses-late-rest.py`).
