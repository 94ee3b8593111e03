# A kind that was added to a device was lost while its gateway was cut off

- **Found by:** A model tester, on unreleased 0.3.1.
- **How it showed:** A device sent PM2.5 and temperature as JSON. Its temperature was added during an outage. The messages
  were acknowledged, and those readings never counted.
- **Cause:** A message was held only if its device had no kind at all.
- **Fix:** It is also held if it has a value of a kind that the site knows and the device lacks.
- **Test:**
  `tests/gateway/test_terms.py::test_a_message_with_a_kind_that_its_device_may_have_been_given_is_marked_to_be_held`.
- **Script:** `added-kind-of-a-device-is-dropped-while-cut-off.py`
