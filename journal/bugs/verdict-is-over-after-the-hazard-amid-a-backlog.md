# No fix possible: a verdict is over just after a hazard, while its readings come late

- **Found by:** A model tester, once in ten rounds of smoke across kills of nodes.
- **How it showed:** A 6 s average was `over` in two windows, 6 to 10 s after the smoke had ended. The alert itself was right, and a correction to `under` came a second after it.
- **Cause:** Inferred, as only the messages were kept. Gateways were delivering their backlog, and where readings come late, an average ends with the last window that has arrived, for up to 30 s.
  Windows that are written by hand give the same verdicts.
- **Why no fix:** The nodes hold the same windows if the hazard goes on and its readings are always that late, or come in bursts. The manual promises that those open an alert.
- **Test:** In `tests/alerts/test_evaluator.py`, the expected failure `test_no_verdict_is_over_if_the_hazard_ended_with_the_last_window_that_has_arrived`, and its twin on the same inputs.
