# Open: an alert that falls due in a missed window can be a few seconds late

- **Found by:** The history check, on the unreleased 0.3.0.
- **How it showed:** In `vicinal chaos` seeds 4003 and 4010, it came a few seconds past its limit.
- **Cause:** Not established. A spell that is over by the first live window is told by a correction, which waits until
  its window is filled in and a checkpoint is built.
- **Fix:** None.
- **Test:** None, as only those runs have shown it.
