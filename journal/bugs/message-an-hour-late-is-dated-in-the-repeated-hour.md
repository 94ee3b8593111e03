# A message that was an hour late was taken for the repeated hour's present

- **Found by:** A model tester.
- **How it showed:** Its reading was exact an hour after its time.
- **Cause:** Coming within a minute of its second meaning was enough.
- **Fix:** The device's last message must also have come at once, and be later than the first meaning.
- **Cost:** After a restart or a queue within that hour, the rest of it is withheld. So is the second message of an hourly device.
- **Test:** `tests/gateway/test_declared.py::test_a_message_an_hour_late_after_a_silence_is_not_taken_for_the_repeated_hours_present`.
