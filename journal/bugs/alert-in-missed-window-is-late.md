# A spell that came and went while the nodes were away was told late

- **Found by:** The history check, on the unreleased 0.3.0.
- **How it showed:** In `vicinal chaos` seeds 4003 and 4010, it came a few seconds past its limit. In seed 14001 with 800 gateways, at 71d74051, it
  was due 54.3 s after its close and came after 55.2 s. Its window was served at 39 s, but the block at 40 s was no checkpoint.
- **Cause:** Such a spell is told by a correction, and only a checkpoint could carry one. That needs the last 30 s of windows, and not just the spell's.
  After a start, every correction also waited until the longest average's history had been read.
- **Attempts that failed:** Letting any block announce if its builder had the one before it, or all since the gap as that builder saw it.
  Each time, a second builder issued the same correction again, and its time in the list moved.
- **Fix:** A block that is filled in says how far `behind` it was built. Only a later live block can tell of it, so a builder that has all of those knows
  whether one has, and otherwise tells the hazard at once. The track names that block in `correction_forks`, which merging only adds to, so it stays listed.
  The same field keeps a correction that was told inside a gap, which used to be dropped and told anew. A review waits only for the history that it needs.
- **Cost:** Two fields in the alert state of level 3. Below that level a correction still waits for a checkpoint.
- **Tests:** In `tests/alerts/test_gaps.py`, `test_a_spell_that_came_and_went_in_a_gap_is_told_while_the_rest_of_the_gap_is_still_missing` and the four after it.
