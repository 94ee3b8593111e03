# An allowed version of the MQTT client could hang up in a large, slow message

- **Found by:** A model tester, by reading the code of 0.2.0.
- **How it showed:** Version 2.1 of `paho-mqtt` gives up when a ping goes unanswered, and the answer waits behind such a
  message. So the message is sent again and again, and never counts.
- **Cause:** The lowest allowed version was 2.1.
- **Fix:** It is 2.2, which counts any bytes as a sign of life.
- **Test:** `tests/gateway/test_slow_message.py`, which fails with 2.1.0 and passes with 2.2.0.
