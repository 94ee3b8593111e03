# The last release called stored SenML settings damaged

- **Found by:** A model tester.
- **Regression of:** 1750387c.
- **How it showed:** After going back from a gateway with SenML `fields`, a former queue or held messages could be lost.
- **Cause:** That release refuses SenML with any mapping.
- **Fix:** They are stored bare, with the whole settings in a further item that it passes over.
- **Cost:** That release reads such a queue without the declared unit, as it does all SenML.
- **Test:** `tests/gateway/test_hints.py::test_stored_settings_of_senml_keep_their_meaning_beside_a_form_that_level_3_reads`.
