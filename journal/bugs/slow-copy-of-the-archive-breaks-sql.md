# After a move, `status` was healthy although the copy lacked objects

- **Found by:** A model tester.
- **How it showed:** A copy of a live store passed `layouts/` before a span with a new sensor list was archived. After the move `status` was healthy, and once the former store was gone, SQL failed on that span.
- **Cause:** For a span that was still on disk, a manifest counted as proof. Nodes write it last, but a copy need not. Only evicted spans were audited.
- **Fix:** While the progress is a former store's, such spans are audited too. One that lacks an object counts as not uploaded, so SQL and `status` wait until it is mended.
- **Cost:** One more listing and manifest for each span on disk during a move, and one read of the progress for each survey.
- **Test:** `tests/archive/test_keeping.py::test_a_move_is_not_over_while_the_copy_lacks_an_object_of_a_span_that_is_on_disk`.
- **Script:** `slow-copy-of-the-archive-breaks-sql-while-healthy.py`.
