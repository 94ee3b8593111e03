# Screening misses small faults, and believes wide ones

- **Found by:** The screening benchmark, on 0.2.0.
- **How it showed:** Four adjacent gateways that send 999.9 µg/m³ raise an alert. A small real source is called suspect.
  Amid silent sensors, a fault under twice the usual distance is believed (`broken-microphone-beside-an-outage-opens-alert.md`).
  Faults under the kind's margin are missed, and a sensor keeps a flag that late data overturned.
- **Cause:** A wide fault reads just as saturated sensors in a fire do, and a hazard must be believed. An exact result
  never changes, so its flag cannot.
- **Fix:** Only where the readings tell them apart: a leap to Fahrenheit, a crackling microphone, and one sensor that is
  not yet suspect.
- **Why no fix is safe:** In each pair the nodes get the same readings, so any rule gives both the same answer. Doubting
  wide patches hid real smoke (`hazard-across-small-gateways-is-suspect.md`), and believing one sensor lets a broken one
  open an alert (`one-broken-sensor-opens-alert.md`).
- **Test:** `python -m benchmarks.screening` measures the misses. Expected to fail, in `tests/alerts/test_fleets.py`:
  `test_four_gateways_that_fail_alike_open_nothing`, `test_a_lone_thermometer_that_breaks_and_reads_6_degrees_high_is_suspect` and
  `test_a_source_that_only_one_sensor_smells_opens_an_alert_if_it_lifts_its_district_over`
- **Closed:** Of these, the flag: its row is now [revised](../revising-exact-results.md). See
  `test_a_flag_that_late_witnesses_overturn_is_cleared_under_a_new_version`.
- **Closed** ([how](../alerts-disagreement.md))**:** A source that one sensor smells is undecided, with a notice, and a lone
  sensor amid silent ones only warns. Four gateways that fail alike at once, and faults under a third of the margin, are
  limits of the fault model, each with a passing test.
