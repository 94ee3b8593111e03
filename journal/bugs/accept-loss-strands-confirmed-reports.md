# Reports under a written-off list stay refused

- **Found by:** A model tester.
- **How it showed:** The lost edit had added one sensor. The gateway's four others got none of ten confirmed windows back,
  though it kept them.
- **Cause:** By reading: `made_under` knows only the chain's rosters.
- **Fix:** **Open,** with no attempt yet. The gateway could file refused reports again under the terms in force.
- **Cost:** None.
- **Test:** None yet.
- **Script:** `accept-loss-strands-confirmed-reports.py`.
