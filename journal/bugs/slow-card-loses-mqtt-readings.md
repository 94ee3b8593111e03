# A slow card made the broker drop readings

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** With 0.1 s a sync, 300 sensors lost readings for good within 30 s. 0.2.0 had kept up.
- **Cause:** Each acknowledgement waited for a sync, and the broker allows 20 in flight.
- **Fix:** Once that has held the broker back for a second, the gateway asks for more in flight, by MQTT 5.
- **Attempts that failed:** 0.3.0 acknowledged before the sync: see
  [mqtt-is-acknowledged-early.md](mqtt-is-acknowledged-early.md).
- **Test:** `tests/gateway/test_saver.py`.
- **Script:** `slow-card-loses-mqtt-readings.py`
