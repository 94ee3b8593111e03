# A node on a wholly full disk could not open its files (partly open)

- **Found by:** A model, reading the design of 0.2.0.
- **How it showed:** With no byte free on its tmpfs, a node of three restarts, answers every read from its peers, and
  recovers once there is room. But it named only an I/O error. A one-node site has no peer to answer from.
- **Cause:** Even a reader must create SQLite's `-shm` file.
- **Fix:** The problem says that the disk is full. A reader then opens a file that has no log as immutable, anew for
  each read, so a running node serves all its history.
- **A start:** A lone node on a full tmpfs answered 503 to every read. It now keeps a ballast file of 1 MiB, and deletes it if it starts
  with no room. It then served its history, after a clean stop and after a kill.
- **What is left:** A replica cannot start if that room is taken too, since it must write. Opening a file that has a log as immutable would ignore
  acknowledged commits. Nodes stop writing 64 MiB short, so only another program can cause this.
- **Tried and failed:** In a probe of SQLite alone, a writer in exclusive locking mode needs no `-shm` file and opens on a
  full disk. But the read process is then locked out of the file, so it would still serve nothing.
- **Test:** `tests/storage/test_disk.py::test_history_can_be_read_from_a_wholly_full_disk`, the test of the ballast, and an expected failure
  beside them for a start with no room at all.
