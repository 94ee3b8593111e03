# No round of posts finished behind a limit on the rate

- **Found by:** A model tester, with 800 alerts, three nodes and nginx's `limit_req` at five requests a second.
- **Regression of:** [Posting in batches](one-large-post-keeps-every-alert-from-alertmanager.md). One request would have passed.
- **How it showed:** The alerts arrived, but nginx refused 991 requests in 150 s, and every node's status said that alerts did not reach Alertmanager.
- **Cause:** A refusal halved the batches, which made more requests. A round that failed was then sent whole again.
- **Fix:** 429 and 503 end the round and halve nothing. The next leaves out what the failed ones got through in the last 15 s. The same run then had 437 refusals.
- **Open:** From a refusal until its round has finished, `status` still names the receiver. It did so for two of the three nodes at the end of that run.
- **Test:** `tests/alerts/test_crowds.py::test_an_alertmanager_that_limits_the_rate_gets_every_alert_and_is_then_called_sound`.
