# After two recuts, a correction is told again under a new key

- **Found by:** A model tester, in two runs of two. 4dece0a has it too.
- **How it showed:** A district got a correction while its cell was on other nodes. After another recut, a restart and more late data
  for that span, the webhook got it again.
- **Cause:** `records_in` takes any cell's block of a window for the one that it needs, so `linked` ends the district's chain in silence.
- **Fix:** Open, and none has been tried. `linked` should wait for the missing record, and `PredecessorRevisions` should fetch it.
- **Test:** `tests/alerts/test_chains.py`, a strict expected failure. It shows the broken chain, and not the second message.
- **Script:** `correction-repeats-when-a-middle-cell-is-elsewhere.py`.
