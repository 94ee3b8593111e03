# A stamp of "now" let a bridge's queue count as new

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** A window 20 s after the reading's own was exact with it.
- **Cause:** An input with a declared `time` was taken to have no undated messages, so it watched no bridge and sent no probes.
- **Fix:** Every JSON input does both.
- **Cost:** Such an input now sends a probe of about 30 bytes every 1 to 10 s.
- **Test:** `tests/gateway/test_inputs.py::test_a_stamp_of_now_does_not_let_a_bridges_replay_count`.
- **Script:** `stamp-of-now-hides-a-bridges-queue.py`
