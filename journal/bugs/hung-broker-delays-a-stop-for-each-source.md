# A hung broker delayed a gateway's stop once for each source

- **Found by:** A model tester, at 33f95998.
- **Regression of:** aadc375e, which was never released.
- **How it showed:** A gateway with 13 undated sources, on a broker that had hung since the window before, took 22.6 s to stop. At ec1130d2 it took 0.06 s. It saves its open windows only after that, and Docker kills after 10 s.
- **Cause:** Each source waited for its last proof in turn.
- **Fix:** They all wait at once. The same stop then took 1.07 s.
- **Test:** `tests/gateway/test_inputs.py::test_several_sources_seek_their_last_proofs_at_once_so_that_a_hung_broker_delays_a_stop_once`.
