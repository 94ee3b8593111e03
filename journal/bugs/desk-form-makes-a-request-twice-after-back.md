# The desk's form made a request twice after Back

- **Found by:** A model tester.
- **How it showed:** After two voids, "Undo this" left the hours void.
- **Cause:** Back fetched the form again with a new key, and the browser filled in the fields.
- **Fix:** The key is part of the form's address. The same values are a repeat. Other values get a key that follows from both.
- **Cost:** A form takes one more redirect. A bookmark that holds a key takes the very same values for a repeat, and shows the first entry.
- **Test:** `tests/web/test_desk_forms.py`.
