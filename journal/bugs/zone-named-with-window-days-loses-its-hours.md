# A newly named time zone lost its hours

- **Found by:** A model tester.
- **How it showed:** One `apply` added `window_days` and `time_zone = "Asia/Kathmandu"`. That zone's hours and days then
  got 400 for good.
- **Cause:** A span was cut into hours once, at its upload.
- **Fix:** Before its windows go, a span whose sums do not suit the zone is written again from them.
- **Cost:** One more upload of each such span.
- **Test:** `tests/archive/test_keeping.py::test_a_zone_that_is_named_while_windows_exist_keeps_its_hours`.
- **Script:** `zone-named-with-window-days-loses-its-hours.py`.
