# The systemd unit made an archive's folder read-only

- **Found by:** A model tester, by reading.
- **How it showed:** `ProtectSystem=strict` leaves only the node's own folder writable. It was not run under systemd.
- **Cause:** The unit is older than the archive.
- **Fix:** It protects `/usr`, `/boot`, `/etc` and the program, and leaves the rest to the files' owners.
- **Cost:** The node can write wherever its user can.
- **Test:** `tests/deploy/test_units.py`, which only reads the unit.
