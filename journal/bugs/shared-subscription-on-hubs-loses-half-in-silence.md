# With a shared subscription, hubs lost half of the undated messages

- **Found by:** A model tester, on 0.4.0.dev3.
- **How it showed:** 59 of 120 did not count, and `status` exited 0.
- **Cause:** Only gateways took `$share/NAME/` off the topic.
- **Fix:** `topic_of` takes it off for both.
- **Test:** `tests/hub/test_broker.py::test_hubs_do_not_share_a_subscription`.
- **Script:** `shared-subscription-on-hubs-loses-half-in-silence.py`
