# Open: screening misses small faults, and believes wide ones

- **Found by:** The screening benchmark, on 0.2.0.
- **How it showed:** Four adjacent gateways that send 999.9 µg/m³ raise an alert. A small real source is called suspect.
  Faults under the kind's margin are missed, and a sensor keeps a flag that late data overturned.
- **Cause:** A wide fault reads just as saturated sensors in a fire do, and a hazard must be believed. An exact result
  never changes, so its flag cannot.
- **Fix:** Only where the readings tell them apart: a leap to Fahrenheit, a crackling microphone, and one sensor that is
  not yet suspect.
- **Test:** `python -m benchmarks.screening` measures the misses.
