# The public page hid measured air, and showed an estimate as a measurement

- **Found by:** A model tester.
- **How it showed:** With one of eight sensors dead for 15 days, a district that measured 153 µg/m³ had "No value". A district with no readings was plainly "Good".
- **Cause:** An hour is unknown if any member cannot be estimated, and the page went by that alone. Only a small note named an estimate.
- **Fix:** The page shows what was measured, and says so. An estimate is named in the list and the headline, and has a hollow dot. The hour is at the top, and is out of date after two hours. A district can be named in the address, and its sensors chosen by keyboard.
- **Cost:** None.
- **Test:** `tests/web/test_public_page.py::test_what_was_measured_is_shown_and_an_estimate_is_called_one`.
