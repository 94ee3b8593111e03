# A source of one gateway's size got only a warning

- **Found by:** A model, as what [an earlier fix](loud-spot-taken-for-a-bad-update.md) left.
- **How it showed:** Smoke lifted a gateway's 16 sensors to 400 µg/m³, and two or three others to 200. The district's exact value was over, and no alert opened.
- **Cause:** It was taken for a bad update unless four other sensors moved, though two satisfy the buddy check.
- **Fix:** Two are enough if each moved by over a margin.
- **Cost:** Of 800 gateways whose microphones gain 20 dB, 741 are doubted in place of 752. With any two that moved it would be 731, and with one 680.
  All 800 are still doubted for 7 °C or 400 µg/m³.
- **Test:** `tests/alerts/test_updates.py::test_a_source_as_small_as_one_gateway_is_vouched_for_by_the_few_other_sensors_it_reaches`. It used to pin the doubt with three.
- **No fix is possible** if the source reaches under two other sensors, or does not fade at them. Those are the readings of one bad gateway
  and a few broken sensors, which must open nothing. The district is not `under`, and gets a notice. The same test shows that.
