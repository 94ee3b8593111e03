# Three slow sensors delayed `dark`, and one reading ended it

- **Found by:** A model, on 0.3.3.
- **How it showed:** With all 12 of a ward's gateways silent, three slow sensors on another delayed `dark` from 60 s to 11
  minutes. One reading then sent "can be seen again: 0% of readings heard".
- **Cause:** One reporting gateway counted for the district, and estimates counted as sight.
- **Fix:** `dark` also [goes by the share of sensors that are overdue](../alerts-disagreement.md#darkness).
- **Test:** `tests/alerts/test_darkness.py`
