# Places had no room for hot spots that were common at the sensors

- **Found by:** A model tester, on 4dece0a.
- **How it showed:** One spot in ten stood beside a stove, and places' 95% bounds held 90% of the time.
- **Cause:** The sensors at such spots were suspect, so the errors that gave the bounds lacked just the largest.
- **Fix:** Once three suspects stand apart, their errors count, up to the kind's `margin`. A fresh story (5200008) then held 96.9% at 0.99, since the furthest of 82 errors
  stood for that quantile. A quantile beyond all the errors is now a quarter further out.
- **Cost:** Places in a cell with three such suspects are wider, and so are 99% bounds among under 200 sensors with long tails.
- **Left:** In a few stories, three to six places are hot and none of the 49 to 100 sensors is (5000007, 5200026, 5200027). They hold 95% to 97% at 0.99.
  Their inputs are a calm town's: see [sources at places](bounds-exclude-some-unseen-events.md).
- **Test:** The story `hotspots` in `tests/estimator/test_stories.py`.
- **Script:** `places-leave-no-room-for-hot-spots.py`
