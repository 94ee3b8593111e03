# After two recuts, a correction was told again under a new key

- **Found by:** A model tester, in two runs of two. 4dece0a has it too.
- **How it showed:** A district got a correction while its cell was on other nodes. After another recut, a restart and more late data
  for that span, the webhook got it again.
- **Cause:** `records_in` took any cell's block of a window for the one that it needed, so `linked` ended the district's chain in silence.
  The middle cell's records were fetched only when that cell had late data itself.
- **Fix:** A review waits for the district's own block, and `PredecessorRevisions` fetches every record since the oldest span under review.
- **Cost:** If no node of the middle cell answers, the correction waits 10 minutes. It is then told, perhaps again, since silence could hide a hazard.
- **Tests:** `tests/alerts/test_chains.py`.
- **Script:** `correction-repeats-when-a-middle-cell-is-elsewhere.py`.
