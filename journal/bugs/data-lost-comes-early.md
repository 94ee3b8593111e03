# `data_lost` came a few seconds into a silence

- **Found by:** Two model testers, on the unreleased 0.3.0.
- **How it showed:** With a short average it came after 4 to 8 s, not 30.
- **Cause:** An unknown average counted as lost data.
- **Fix:** Only the silence counts.
- **Test:** `tests/alerts/test_evaluator.py::test_data_is_lost_only_after_half_a_minute_of_silence`
