# A spell in missed windows waited for late data to stop

- **Found by:** The history check at 800 gateways, with seeds 9185, 9187, 4003 and 4006, during the work on 0.3.2.
- **How it showed:** After a blackout or slow disks, it was told 69 to 85 s after the majority's return, not within 30 s.
- **Cause:** Such a spell is reviewed at once only while it is marked urgent, and else 30 s after its last revision. The
  mark was missing or lost in four ways. These were found by reading, and shown on the virtual clock:
  1. A new evaluator, as after an edit, reads blocks in order, so none seemed to have come late.
  2. Nor did any to a replica that got them in order, although their builder had not.
  3. Another block told a part of the spell, and the rest was queued as plain late data.
  4. So was a review that lacked an earlier record.
- **Fix:** A hazard in any block that is no checkpoint is urgent, as is the start of a gap that a new evaluator reads of.
  The mark stays until the spell is told. An urgent review takes in the findings that it would otherwise cut in two.
- **Cost:** Late data beside such a spell is reviewed with it, so it may be corrected sooner, and then again.
- **A second cause:** An urgent run is joined to the late data beside it, and a new evaluator joins all that it reads. A run
  longer than the judge's memory of 64 to 96 windows, or one that had run out of time, was not reviewed before the next block.
  In a mixed fleet's record, four checkpoints listed such a run as unreviewed, and the spell came after 84 s. Seed 13005 fits
  too, but its record was not kept. The urgent windows of such a run are now reviewed by themselves first.
- **Related:** The correction also [waited for a checkpoint](alert-in-missed-window-is-late.md).
- **Tests:** Those that follow the first expected failure in `tests/alerts/test_gaps.py`
