# The map called a spot in a dark district "Good"

- **Found by:** A model tester, in Chromium, on 0.4.0.dev2.
- **How it showed:** With the air at 96 µg/m³, a spot read "5.8 µg/m³, Good" in green, above a bound that reached 331.
- **Cause:** Words and colours went by the mean alone, and a spot listed only its district's warnings and alerts.
- **Fix:** Words name the worst band that the bound reaches, and a mild colour turns grey unless the bound supports it, in panels, lists and
  on the map. A spot or place says first if its area is dark or undecided. What is under a `below` threshold is blue, not green.
- **Cost:** Most estimates of a calm day are grey in an outage.
- **Test:** `tests/web/test_reassurance.py::test_nothing_in_a_dark_area_is_called_good_or_drawn_green`
- **Script:** None.
