# A JSON time under another key was ignored

- **Found by:** A model tester.
- **How it showed:** A reading ten minutes old, with `timestamp`, `ts` or `Time`, was exact in the window of its
  arrival, and again when it was sent again.
- **Cause:** A message with no `time` was taken for undated.
- **Fix:** A field that can only be the time dates the reading. Any other value that looks like a time, by its name or
  by its form, and differs from the arrival, makes the reading withheld and named. Dropping it would lose an MQTT
  sender's readings. A device's own time that is far from its LoRaWAN network's is treated alike.
- **Cost:** A device that sends local time with no zone needs that path under `ignore`, to be dated by arrival as
  before.
- **Test:** `tests/gateway/test_statements.py::test_a_reading_with_a_time_that_cannot_be_used_is_withheld_and_named`.
- **Script:** `json-time-under-another-key-is-dated-by-arrival.py`.
