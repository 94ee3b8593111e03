# An open spot kept its value under "Live" when its cell was lost

- **Found by:** A model tester, in Chromium, on 0.4.0.dev1.
- **How it showed:** It kept its figure and "Moderate".
- **Cause:** The warning went into the chart's note, which a spot does not show.
- **Fix:** A spot whose read fails, or whose window is overdue, is shown as not known.
- **Cost:** None.
- **Test:** `tests/web/test_outages.py::test_an_open_spot_gives_up_its_value_when_its_cell_is_lost`
- **Script:** None.
