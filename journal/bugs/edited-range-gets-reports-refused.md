# An edit of `[ranges]` that was not yet applied got whole reports refused

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** On the site's own folder the gateway took up the wider range at once. The nodes refused its
  reports, and they stayed refused after `apply`.
- **Cause:** `site.toml` won over the gateway's file, and refused reports were offered again only at a restart.
- **Fix:** The nodes' schedule wins, and before the first `apply` it has the settings that they started with. After it,
  `site.toml` gives a gateway only addresses. Refused reports are offered again after each new configuration.
- **Test:** `tests/gateway/test_terms.py::test_an_edit_that_is_not_applied_changes_no_range` and
  `test_refused_reports_are_offered_again_after_a_change`.
- **Scripts:** `edited-range-gets-reports-refused.py`, `unapplied-range-in-site-toml-gets-reports-refused.py`
