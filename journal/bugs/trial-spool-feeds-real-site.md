# A trial's 0.1.0 spool fed the real site

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** Five windows held the trial's value of 500, and a real alert opened.
- **Cause:** Reports of 0.1.0 name no site.
- **Fix:** A gateway's file says when it was enrolled. If the 0.1.0 files hold an answer from before that, all are set
  aside. A trial whose whole spool is younger, or a site that an earlier release made, gives no such evidence: those
  files cannot be told from the site's own.
- **Test:** `tests/gateway/test_trial.py::test_it_is_set_aside_whole_if_a_node_answered_before_the_site_began`.
- **Script:** `trial-spool-feeds-real-site.py`
- **Closed:** Every undelivered report of 0.1.0 is withheld until the operator vouches for it. See [A gateway guesses no time](../gateway-guesses-no-time.md), which also lists the tests that replace those above.
