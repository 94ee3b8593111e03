# A real noise as small as one gateway was taken for a bad update

- **Found by:** `vicinal chaos --gateways 800 --seed 12801`, at 463f9b2. A model traced it.
- **How it showed:** A district's exact Leq was 66.3 dB against a threshold of 59.3, and no alert came.
- **What the blocks show:** All 15 microphones of one gateway were [in doubt](../alerts-disagreement.md#bad-updates). A window earlier, a real event
  had lifted them by about 18 dB. It lifted the nearest microphones of other gateways too, but those were 13 of the 177 that were asked, and it took over a tenth.
- **Wrong guesses:** That two loud microphones were doubted where the check allows one; that the gateway had just come back from a
  silence; that a backlog hid the skirt. The scene's own readings begin the same doubt, with no fault.
- **The product was wrong, and the check is unchanged.** No doubt now begins if four of the 12 nearest other sensors moved too.
- **Test:** `tests/alerts/test_updates.py::test_a_source_as_small_as_one_gateway_is_vouched_for_by_the_few_other_sensors_it_reaches`.

These are the doubts that begin on the true readings of seeds 12704, 12705 and 12801, and with an offset added to each gateway in turn:

| | Before | After |
|---|---|---|
| Real events | 1 | 0 |
| Thermometers 7 °C high, or PM2.5 400 µg/m³ high, of 4,800 | 4,800 | 4,800 |
| Microphones 20 dB high, of 2,400, leaving aside that the buddy check may find them odd | 1,021 | 1,017 |

A source that lifts one whole gateway and under four other sensors [still got only a warning](source-of-one-gateways-size-only-warns.md).
