# The scrub missed a third of the archive

- **Found by:** A model tester, by reading.
- **How it showed:** A model of its order left 35% of spans unchecked by a replica in 30 days.
- **Cause:** Its place was a counter modulo the number of spans, which grows each hour. It was also lost at each start.
- **Fix:** It goes from the newest span to the oldest, keeps its place on disk, and allows for the spans to come.
- **Cost:** None.
- **Test:** `tests/archive/test_keeping.py::test_the_scrub_reaches_every_span_in_time_across_restarts`.
