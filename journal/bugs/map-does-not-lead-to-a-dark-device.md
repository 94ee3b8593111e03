# The map did not lead to a dark device, or to an outage's peak

- **Found by:** A model tester.
- **How it showed:** A part of an id found nothing, a district's panel had no devices, and a device's panel lacked the caution that its area is dark. The link to a past outage opened at its end, with "1 device silent".
- **Cause:** Those paths were written for gateways. An outage's record does not say when each device came back.
- **Fix:** A district lists its devices with missing readings, and a device has its area's caution. A search that finds nothing else tries parts of ids. The link asks how many were silent at ten times, and opens at the highest.
- **Cost:** A search with no other match unpacks the whole sensor list, a district at a time, in a thread.
- **Test:** `tests/web/test_devices.py`.
