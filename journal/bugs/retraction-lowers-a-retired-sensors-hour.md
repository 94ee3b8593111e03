# A retraction lowers the version of a retired sensor's hour

- **Found by:** A model, reviewing the fix for [sums](sum-fills-in-windows-without-the-sensor.md), which caused it. It
  was shown in a unit test, and not on running nodes.
- **How it showed:** A sensor is retired after 300 windows of an hour, and the windows from the 330th on are retracted.
  The hour's version falls from 360 to 331, and climbs back as they return. The value at 360 is the right one.
- **Cause:** The first window to return makes up for the others by its raised version, but one without the row adds only one.
- **Fix:** Open, and not tried. Such a window would have to add what it was raised by, which the files of the hourly
  cache do not hold. Undoing the other fix would be worse: it needs no leap of all clocks, and gives a wrong sum.
- **Test:** `test_a_retraction_does_not_lower_the_version_of_a_retired_sensor_s_hour` in `tests/api/test_lifetimes.py`,
  an expected failure
