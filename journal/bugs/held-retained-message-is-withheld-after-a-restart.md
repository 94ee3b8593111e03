# A held retained message was withheld after a restart

- **Found by:** A model tester, at 1a80009a. It is new since 4dece0a.
- **How it showed:** The site was unhealthy until `vicinal release`, for a message that should have been dropped.
- **Cause:** The saved record did not say that it was retained.
- **Fix:** It does.
- **Cost:** A byte.
- **Test:** `tests/gateway/test_terms.py::test_a_held_message_is_still_known_as_retained_after_a_restart`.
- **Script:** `held-retained-message-is-withheld-after-a-restart.py`.
