# After overload, the sensors of dead gateways stayed unknown for good

- **Found by:** The developers, who are models, with [the overload benchmark](../backlog-under-overload.md#does-it-drain).
- **How it showed:** Minutes after the cores came back, each starved window still had 10,945 results that were `overloaded`.
- **Cause:** Only a report led to a revision, and a revision never asked the estimator.
- **Fix:** At level 3, the replica that leads proposes one more block for such a window, once that has stood for a minute and live windows are on time.
  Only results that go from unknown to partial get a new version. `score` and `chaos` take that step for a cause, as they do more readings.
  On three real nodes whose workers were paused for 13 s, four windows each had 86 such rows. Two minutes later all had estimates, on every node.
- **Cost:** One estimate and one revision for each such window, at the lowest urgency. The `score` of an earlier release calls that revision causeless.
- **Left:** A window stays unknown if it is over 360 windows old by then, or the sensor list has changed, and it may if all nodes restart first. Places are never revised.
- **Test:** `tests/publisher/test_late_estimates.py`, and the tests of an overloaded window in `tests/node/test_loading.py` and `tests/node/test_publishers.py`.
