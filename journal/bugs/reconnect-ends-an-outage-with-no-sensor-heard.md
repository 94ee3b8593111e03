# Repeats of a reading passed for word from its sensor

- **Found by:** A model tester, at 1a80009a.
- **How it showed:** Dead sensors' retained messages ended their outage after a cut of 2 s. A poller's repeats hid an outage for good, or made sound sensors suspect and opened a false `dark` alert.
- **Cause:** Any message counted as an arrival, so repeats looked like a steady lag.
- **Fix:** A message whose newest stamp is that of the sensor's last is no arrival, by whichever input it comes. Nor is a reading that is already filed, since a second tester's poller repeated its last three.
- **Cost:** One comparison a message.
- **Test:** The last three in `tests/gateway/test_arrivals.py`.
- **Script:** `reconnect-ends-an-outage-with-no-sensor-heard.py`, and the three `repeats-*.py`.
