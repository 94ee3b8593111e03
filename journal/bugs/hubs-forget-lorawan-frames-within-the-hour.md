# Hubs forgot LoRaWAN frames within the hour

- **Found by:** A model tester.
- **How it showed:** A returning frame counted twice after 150,000 others, or after a restart 15 minutes on.
- **Cause:** Hubs used a gateway's limit for a whole country, and the log dropped frames together with keys.
- **Fix:** Frames are kept in sorted arrays for an hour of the process's running, and in the log for an hour.
- **Cost:** For those 3 million frames: 48 MB of memory, 24 MB of log and 1.7 s at a start. Dating a frame takes 15 µs instead of 7.5, and the longest merge 56 ms.
- **Test:** `tests/hub/test_values.py`: the two tests on frames. At 250,000 devices with 12 frames each, all the first frames were known after 3,590 s and a restart.
- **Script:** `hubs-forget-lorawan-frames-within-the-hour.py`.
