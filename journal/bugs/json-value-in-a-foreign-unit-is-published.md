# A JSON value in a foreign unit was published

- **Found by:** A model tester.
- **How it showed:** An AQI of 155 was an exact 155 µg/m³, and 2 Pa was 2 dB.
- **Cause:** Mapped JSON took a unit that it could not convert for none. SenML and files had two other tables, which
  disagreed on `F`, `ppb`, `kg/m3` and `dB(C)`.
- **Fix:** `core/quantities/units.py` has one table, by dimension, and `conversion_of` converts to the kind's own unit or raises.
  All inputs call it. A shared unit is passed over only if it fits another field, or plainly names a device. A `value`
  whose message names another quantity is refused too, as is a SenML humidity of up to 1 in `%`, which the RFC makes a
  ratio.
- **Cost:** Senders with a unit that the table lacks are refused until its field has a `scale`, or its path is under
  `ignore`.
- **Test:** `tests/gateway/test_statements.py::test_a_value_in_a_foreign_or_doubtful_unit_is_refused`.
- **Script:** `json-value-in-a-foreign-unit-is-published.py`.
