# A bridge's replay of over 30 s counted as new

- **Found by:** A model tester, at e6eaedb1.
- **How it showed:** It was a known limit: after 30 s, undated messages from a bridge's queue were dated by their arrival.
- **Cause:** Steady traffic leaves no gap, so the doubt had a fixed end.
- **Fix:** The doubt lasts while messages come at over 1.5 times the highest rate before the bridge was lost, for at most twice the outage.
- **Still open:** A slower replay still counts after 30 s, as does one whose outage began before the gateway connected.
- **Test:** `tests/gateway/test_inputs.py::test_the_doubt_about_a_bridge_lasts_while_it_passes_on_an_outages_messages_in_a_rush`.
