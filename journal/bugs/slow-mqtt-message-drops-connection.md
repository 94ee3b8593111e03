# An allowed version of the MQTT client could hang up in a large, slow message

- **Found by:** A model tester, by reading the code of 0.2.0.
- **How it showed:** It was not run. Version 2.1 of `paho-mqtt` gives up when a ping goes unanswered, and the answer may
  wait behind such a message.
- **Cause:** The lowest allowed version was 2.1.
- **Fix:** It is 2.2, which counts any bytes as a sign of life.
- **Test:** None shows the fault, which is in the library.
