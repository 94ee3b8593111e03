# Regular bursts kept a gateway waiting for dropped answers

- **Found by:** A model tester, before the release of 0.4.0.dev4. The [earlier fix](stalls-make-a-gateway-withhold-undated-messages-for-ever.md) had missed this case.
- **How it showed:** 200 sensors sent at the same moment of each second. After one stall of 9 s, 3,633 of their undated messages were withheld, against 1,521 with the fix (one run each). In the test, with larger bursts, the wait did not end in 25 s.
- **Cause:** The deadline began anew whenever over 64 messages waited to be parsed, since the answer might be among them.
- **Fix:** The deadline always runs. A [later request](slow-link-drops-qos-0-messages.md) shows whether the answer was dropped.
- **Test:** `tests/gateway/test_both_clients.py::test_bursts_do_not_keep_a_gateway_waiting_for_a_dropped_answer`.
