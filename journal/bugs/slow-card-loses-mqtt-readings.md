# A slow card made the broker drop readings

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** With 0.1 s a sync, 300 sensors lost readings for good within 30 s. 0.2.0 had kept up.
- **Cause:** Each acknowledgement waited for a sync, and the broker allows 20 in flight.
- **Fix:** Once that has held the broker back for 3 s, messages are acknowledged when written, and synced behind, with a
  notice. MQTT 5 could ask for a larger window in place of that, but network servers speak only 3.1.1.
- **Test:** `tests/gateway/test_saver.py`.
- **Script:** `slow-card-loses-mqtt-readings.py`
