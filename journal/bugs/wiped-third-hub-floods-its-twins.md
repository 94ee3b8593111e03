# One of three hubs with an empty disk sent the others their whole log

- **Found by:** A model tester of the relay among three hubs, which had caused it. It was never released.
- **How it showed:** While one hub copied a log of 2.4 MB, each healthy hub received and wrote 2.4 MB too. With 0.4.0.dev3 they got 0.15 MB. Relayed blocks have no flow control, so with a log of weeks they would delay live commits.
- **Cause:** A hub passed on all that it copied, even to twins that had copied the same commits themselves.
- **Fix:** A frame says whether it is a page of earlier commits. A page is not passed to a twin whose last frame says that it has all of those.
- **Left:** Pages that come before the other twin's first frame, or from a hub of 0.4.0.dev3, are still passed on. The healthy hubs got 0.2 MB with that log, and 1.3 to 8.3 MB in five wipes with logs of 15 and 32 MB, most often about 4. Judging by the last synced frame, which was tried first, saved nothing on the small log.
- **Test:** `tests/hub/test_values.py`: `test_a_hub_that_copies_a_whole_log_passes_it_on_only_to_twins_that_lack_it`.
