# The desk's form made a public district of any text

- **Found by:** A model tester.
- **How it showed:** "Old Town", the name of `oldtown`, took a sensor out of its district. Other mistakes got messages for programmers, or lost what was typed.
- **Cause:** The form passed its text on as an id.
- **Fix:** It takes an id or a name, and refuses anything else. Numbers and times are checked in the form's words. A refused row links to its form, filled in.
- **Cost:** A form with a district needs a node to answer. Only the API and the operator add districts.
- **Test:** `tests/web/test_desk_forms.py`. The link has no test.
