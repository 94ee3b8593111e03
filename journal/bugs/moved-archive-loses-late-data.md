# Moving the archive lost late data

- **Found by:** A model tester.
- **How it showed:** An hour that was revised and evicted between the copy and the change of `url` could not be read
  afterwards, and was gone with the old store.
- **Cause:** Its stub named a generation that only the old store had.
- **Fix:** Nodes read from former stores what the present ones lack, and copy it over. `status` is unhealthy until then,
  and `apply` says to keep the former store. Nothing is evicted while a move is scheduled.
- **Cost:** A read of an object that is lost also waits for each former store, up to 2 s.
- **Test:** `tests/archive/test_keeping.py::test_late_data_between_the_copy_and_the_move_follows_the_archive`.
