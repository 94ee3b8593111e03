# A broker that was down was taken for one that cannot jam

- **Found by:** A model that read the code.
- **How it showed:** It was not seen on the real programs. After that, a queue that QoS 0 messages had jammed could have been dated by its arrival.
- **Cause:** A try of MQTT 5 that reached nobody counted as a refusal.
- **Fix:** Only an answer or a hang-up counts.
- **Cost:** None.
- **Test:** `tests/gateway/test_retained.py::test_a_broker_that_is_down_is_not_taken_for_one_that_cannot_jam`.
