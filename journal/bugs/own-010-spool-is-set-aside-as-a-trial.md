# A 0.1.0 gateway's own spool was taken for a trial's

- **Found by:** A model tester, on unreleased 0.3.0.
- **How it showed:** One stored reading from before its enrolment had its undelivered reports set aside.
- **Cause:** A report's window was taken for the time at which it was written.
- **Fix:** The time of a node's answer is the evidence.
- **Test:** `tests/gateway/test_trial.py`.
- **Script:** `own-010-spool-is-set-aside-as-a-trial.py`
