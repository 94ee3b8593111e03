# A twin's wrong clock made hubs forget keys

- **Found by:** A model tester.
- **How it showed:** After a twin ran one and two hours ahead, posts that came again 30 s later counted twice.
- **Cause:** Keys aged by the stamps on a twin's blocks.
- **Fix:** They age by the hub's own running time. A twin's claims stay in the log for their whole time by this hub's clock.
- **Test:** `tests/hub/test_values.py`: `test_a_twins_wrong_clock_makes_no_hub_forget_a_key`.
- **Script:** `twins-wrong-clock-makes-hubs-forget-keys.py`.
