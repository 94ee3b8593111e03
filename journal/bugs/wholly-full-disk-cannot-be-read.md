# A node on a wholly full disk cannot open its files (partly open)

- **Found by:** A model, reading the design of 0.2.0.
- **How it showed:** With no byte free on its tmpfs, a node of three restarts, answers every read from its peers, and
  recovers once there is room. But it named only an I/O error. A one-node site has no peer to answer from.
- **Cause:** Even a reader must create SQLite's `-shm` file.
- **Fix:** The problem now says that the disk is full. Nodes already stop writing 64 MiB short, so only another program
  can cause it.
- **Attempts that failed:** On paper: opening the files as immutable ignores the log, and so acknowledged commits. A
  reserve file frees its space for the very program that took the rest.
- **Test:** `tests/storage/test_disk.py::test_a_disk_that_is_too_full_to_open_a_file_is_called_full`, and an expected
  failure beside it.
