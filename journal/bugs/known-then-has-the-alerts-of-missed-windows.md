# "Known then" had the alerts and the chart of missed windows

- **Found by:** A model tester, in Chromium, after killing two real nodes.
- **How it showed:** For a time at which nothing was published, the map said so, but listed that window's verdicts as fresh. It could show an
  alert that nobody had been told of yet. Charts had the windows that were filled in. And "Known now" called a district only "past a
  threshold" while its alert was open, if late data had turned `undecided` into `over`.
- **Cause:** Missed windows that are filled in before the next live one do move alerts on, so their state is `live`. The verdicts went by that,
  and the frame by the record of outages. The page dropped the level of any verdict that had changed.
- **Fix:** "Known then" goes by `first.is_filled_in` for verdicts too. Its chart asks `/map/filled-in` which windows to leave out. A verdict that is now `over` keeps its level.
- **Cost:** A chart under "Known then" reads up to 360 more summaries. It also lacks windows that were filled in before the time on show, since
  no block says when it was published. The day's chart still counts them all in its hours.
- **Test:** `tests/web/test_known.py`
