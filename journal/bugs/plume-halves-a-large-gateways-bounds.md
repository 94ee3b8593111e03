# A plume narrowed a gateway's bounds in the calm after it

- **Found by:** A model tester, after 0.4.0.dev3.
- **How it showed:** With 600 sensors and 10% loss, 95% bounds held 90% over the run, and 77% to 83% after each ramp. On windows
  of 60 s, 17 sensors were enough.
- **Cause:** On a ramp the model claims far more error than it makes, so hold-outs there took the calibration to its floor. One
  hold-out of a large gateway replaced all its errors.
- **Fix:** Windows with a trend have a calibration of their own, and one hold-out gives at most 60 errors of the 240 that are
  kept. The tester's three cases went from 90.0%, 92.0% and 94.8% to 96.4%, 98.4% and 97.4%.
- **Cost:** A gateway that starts during a ramp has bounds up to twice as wide until it has held out calm windows.
- **Test:** `tests/gateway/test_imputed_coverage.py::test_a_ramp_does_not_narrow_the_bounds_of_the_calm_after_it`.
- **Script:** `plume-halves-a-large-gateways-bounds.py`
