# Places had no room for hot spots that were common at the sensors

- **Found by:** A model tester, on 4dece0a.
- **How it showed:** One spot in ten stood beside a stove, and places' 95% bounds held 90% of the time.
- **Cause:** The sensors at such spots were suspect, so the errors that gave the bounds lacked just the largest.
- **Fix:** Every spot has the same room for as hot a spot as the sensors show, suspect or not. A first fix scaled that room by each spot's deviation and needed three suspects, and
  [42 of 1,200 stories](../places.md#hot-spots) still missed. A quantile beyond all the errors is also a quarter further out, since story 5200008 held 96.9% at 0.99.
- **Cost:** Places' score on `aqi36` rises by 12%. Among under 230 sensors, one that reads high by less than the `margin` widens every place until it is muted.
- **Second fix:** By chance, a small network's places could still be hotter than any of its sensors (6100000, 7000274, 7000715, 8300000), or be hot while none was (5000007, 5200027).
  Upper bounds now have [room for those too](../places.md#hot-spots-that-no-sensor-shows). [Verdicts have it too](../stated-source.md#a-places-verdict).
- **Test:** The story `hotspots` in `tests/estimator/test_stories.py`, with those six seeds, and `tests/places/test_interpolator.py`.
- **Script:** `places-leave-no-room-for-hot-spots.py`
- **What it holds back:** A model tester showed that one sensor of 160 that reads 70 µg/m³ too high keeps a place 1 km off from its all-clear (`one-drifted-sensor-keeps-far-places-from-clearing.py`). Such a sensor has the inputs of a hot spot.
  In [the trials](../places.md#hot-spots), cutting a lone suspect's room made 11 of 1,200 stories miss where 2 do, and heeding only three made 20. So the delay is kept, as an expected failure in `tests/estimator/test_steps.py`.
