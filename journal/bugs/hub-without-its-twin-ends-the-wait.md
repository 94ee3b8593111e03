# A hub that was cut off from its twin ended the wait for the twin's reports

- **Found by:** A model tester, checking [hubs' watermarks](../hub-watermarks.md) on real processes. The watermarks brought it, and no release has it.
- **How it showed:** Devices posted to one hub, which was 0.15 s from the nodes. With the link between the hubs cut, 8 windows of 8 were first published as estimates. 0.4.0.dev3 estimated only the first.
- **Cause:** The other hub had nothing to report, so it finished at once. The first watermark took all grace from the missing groups.
- **Fix:** While another hub is still reporting the window, expected groups keep the grace that they had in 0.4.0.dev3: the learned one and a second.
- **Tried first:** Waiting for every hub's watermark. Beside a hub that never finished, no window was concluded before the next closed. A silent group then stayed expected, and every window took 10 s.
- **Cost:** The first window of an outage waits for that grace if one hub is slow.
- **Left:** The first window after the cut is still an estimate at first, as in 0.4.0.dev3. So is one whose only hub with the readings is much later than usual.
- **Test:** `tests/replication/test_hub_watermarks.py`, the two tests with a twin.
