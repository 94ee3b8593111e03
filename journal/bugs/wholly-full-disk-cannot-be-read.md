# A node on a wholly full disk could not open its files

- **Found by:** A model, reading the design of 0.2.0.
- **How it showed:** With no byte free on its tmpfs, a node of three restarts, answers every read from its peers, and
  recovers once there is room. But it named only an I/O error. A one-node site has no peer to answer from.
- **Cause:** Even a reader must create SQLite's `-shm` file.
- **Fix:** The problem says that the disk is full. A reader then opens a file that has no log as immutable, anew for
  each read, so a running node serves all its history.
- **A start:** A lone node on a full tmpfs answered 503 to every read. It now keeps a ballast file of 1 MiB, and deletes it if it starts
  with no room. It then served its history, after a clean stop and after a kill.
- **With no room at all:** A writer too opens a file that has no log as immutable, and opens it properly at its first write. A lone node
  with no ballast, on a tmpfs that a loop kept full, then served its history after a clean stop, and published again once there was room.
- **After a crash:** The files then have logs, which an immutable connection would ignore. So it reads a copy in `/dev/shm` that has taken in its log, and never writes the original.
  A killed lone node on such a tmpfs then served its history, and published again once there was room (`killed-lone-node-on-a-full-disk.py`).
- **Cost:** Until there is room, each read of the few files that were open at the crash copies them.
- **Tried and failed:** In a probe of SQLite alone, a writer in exclusive locking mode needs no `-shm` file and opens on a
  full disk. But the read process is then locked out of the file, so it would still serve nothing.
  `readonly_shm=1` reads a log without writing, and was built. The killed node still did not start on the full tmpfs. And while one such
  connection is open, the process's other connections get `SQLITE_READONLY`, which a node takes for a damaged header. It was taken out.
- **Test:** `tests/storage/test_disk.py::test_history_can_be_read_from_a_wholly_full_disk`, the test of the ballast,
  `test_a_replica_can_start_on_a_wholly_full_disk`, and the one beside that for a start after a crash.
