# An hour or a day with unknown windows got a narrow bound, and a daily rule called it clear

- **Found by:** A model tester, on 4dece0a.
- **How it showed:** A village lost its gateway for two hours, in a fire of 200 µg/m³. Its day's highest hour was "at most 42", and a daily rule said `clear`.
- **Cause:** A gap's deviation came from the windows that were seen, plus a constant. An estimated window had room for a source, and an unknown one had none.
- **Fix:** A gap has room for the whole stated event at every confidence, and is never surer than its period's estimated windows. That goes for hours, days,
  extremes, the NowCast, partners' missing means, reports, and rolling and daily rules. Rules also give it to the unknown sensors of a district that they judge by
  the heard ones, and to a poll's overdue sensors.
  The room travels in the tally, and comes from the configuration of each block, from level 3 on. So one version keeps one value, beside the old release and after an edit of
  `source`. Raising `FORMULA` by the site's level would have mended old periods too, but a node that lags, or SQL, would then have answered with another version.
- **Cost:** The upper bound of a PM2.5 hour rises by about 5 µg/m³ for each minute that it lacks. A district gets the whole event too, though one source cannot fill a large
  one. Likely ranges are as before. Periods that ended before level 3 keep their old bounds.
- **Test:** `tests/results/test_gaps.py`.
- **Script:** `hour-is-sure-of-its-unknown-windows.py`
