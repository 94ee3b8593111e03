# Two gateways on one shared subscription lost half their readings

- **Found by:** A model tester, at ec1130d2.
- **How it showed:** With `$share/vicinal/city/#`, 52 of 96 readings were acknowledged and dropped. The site was healthy.
- **Cause:** The broker gave each message to one gateway, which took it for another's.
- **Fix:** The gateway subscribes without the prefix, and says so. Its former session is read to its end, and leaves the group.
- **Not chosen:** Refusing the address. An upgraded gateway would not start, and so lose its other inputs too.
- **Test:** `tests/gateway/test_queues.py::test_gateways_that_name_one_shared_subscription_each_get_every_message`.
- **Script:** `shared-subscription-loses-other-gateways-readings.py`.
