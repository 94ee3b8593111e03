# A day with an offset was read as a time of day

- **Found by:** a model tester, in a check of the newly read forms of time. No release had it.
- **How it showed:** `2026-05-01+02:00`, which XML writes for a day, was read as two in the morning.
- **Cause:** A plus between date and clock was always taken for a form's space.
- **Fix:** That one shape is unreadable again. Consoles send seconds too, and are still read.
- **Test:** `tests/gateway/test_makes.py`
