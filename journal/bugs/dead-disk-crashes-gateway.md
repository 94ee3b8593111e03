# A dead disk crashed the gateway

- **Found by:** A model tester.
- **How it showed:** It exited at its next report, and published no MQTT reading.
- **Cause:** The look for the `hold` file raised the disk's error.
- **Fix:** That error no longer ends the uplink.
- **Cost:** None.
- **Test:** `tests/gateway/test_disk_faults.py`, which fails each disk call in turn.
- **Script:** `dead-disk-crashes-gateway.py`.
