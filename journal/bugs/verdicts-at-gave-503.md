# `/v1/alerts/verdicts?at=` once gave a 503

- **Found by:** A model, on the unreleased 0.3.0.
- **How it showed:** One read was refused, with no reason recorded. It has not recurred.
- **Cause:** Not established. For `corrected`, the route confirms every window of the longest average. After a restart with
  a node down, it therefore refuses even a new window until that average lies wholly after the restart. I found no other
  way to a refusal that other reads lack.
- **Fix:** None is needed for that. An answer without `corrected` would say that late data had changed nothing.
- **Test:**
  `tests/alerts/test_api.py::test_past_verdicts_are_refused_only_while_a_window_that_they_rest_on_cannot_be_confirmed`
