# Stored readings in another layout got 202 and were lost

- **Found by:** A model tester.
- **How it showed:** A lone object under `history`, an array with its times under `datetime`, and an array one level
  down all got 202, and their windows stayed unknown.
- **Cause:** The check for stray arrays looked at the top level, the first entry and three names for the time.
- **Fix:** A lone object is read. Every other leaf of the message is now looked at: a number under a listed kind's
  field, a series named after one, or a bare number beside a time is named at any depth. It is a loss if it is in an
  array or has a time. Columns and pairs are named and not read, since their order would be a guess.
- **Cost:** A message is walked whole. A field such as `cpu.temperature` gets 422 until it is listed under `ignore`,
  though the message's readings count.
- **Test:** `tests/gateway/test_statements.py::test_stored_readings_in_any_other_layout_are_a_loss`.
- **Script:** `stored-readings-in-another-layout-are-confirmed-and-lost.py`.
