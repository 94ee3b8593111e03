# An answer was clear, and named districts as unavailable

- **Found by:** A model tester, in 35 answers after a retraction. 4dece0a has the same code.
- **How it showed:** `/v1/alerts` gave `clear: true` and `unavailable: ["d1north", "d3"]`. Nothing was open there.
- **Cause:** `unavailable` also names districts whose past records cannot be read, and `clear` looked only at the present.
- **Fix:** No answer is clear while it names a district that was asked about. Moving those names to `incomplete` would have hidden the gap from programs that know only `unavailable`.
- **Cost:** While a past alert cannot be read, as with one replica down and another restarted, only `state=open` can be clear. The map asks that.
- **Test:** `tests/alerts/test_api.py::test_no_answer_is_clear_while_it_names_a_district_whose_past_cannot_be_read`.
