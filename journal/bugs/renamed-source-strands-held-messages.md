# Renaming a source stranded its held messages

- **Found by:** A model, in a review of the design.
- **How it showed:** They were never read, and the site stayed unhealthy until they were dropped.
- **Cause:** They were read again only by an input of the same heading.
- **Fix:** An input that is new in this run, and has their topic, reads them. With none, they are exported.
- **Test:** `tests/hub/test_holding.py`: `test_the_messages_of_a_renamed_input…`.
