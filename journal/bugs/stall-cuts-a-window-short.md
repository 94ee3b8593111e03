# A long stall cut short the window that was under way

- **Found by:** A model, in one of three runs of `vicinal bench --gateways 800 --fault stall`.
- **How it showed:** About 40% of the live sensors of one window were first published as unknown.
- **Cause:** The stall began while that window's reports were coming. On waking its time had run out, so it
  was built from those that had come.
- **Fix:** A window whose 15 s ran out in a break is left to be filled in, which waits for the gateways' backlog.
- **Test:**
  `tests/replication/test_stalls.py::test_a_window_whose_reports_were_coming_as_a_stall_began_waits_for_the_rest`
