# Slow microphones' bounds had no room for loud seconds

- **Found by:** A model tester, after 0.4.0.dev3.
- **How it showed:** With one reading in 5 s, and 4% of seconds 20 dB louder, averages held 89% and Leqs 76%.
- **Cause:** No hold-out can be scored where each sensor has two readings, and two quiet readings show no doubt.
- **Fix:** A microphone that lacks half of its readings gets room for as many bursts as its gaps may hold, by their share and size
  among all the gateway's microphones. It also gets room for a burst that it heard, and that filled its gaps. A floor at one mean
  burst lost: it put the bound's end just where the errors lie, and held 85%. Over 5 paces, 5 shares and 3 seeds, the worst run
  now holds 93.2%.
- **Cost:** Such sensors' bounds are wider on streets that have bursts.
- **Test:** `tests/gateway/test_imputed_coverage.py::test_microphones_that_lack_most_readings_leave_room_for_the_streets_bursts`.
- **Script:** `slow-microphones-miss-street-bursts.py`
