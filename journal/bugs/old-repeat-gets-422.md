# A repeated reading gets 422 once its window has left the disk (open)

- **Found by:** A model, reading the manual.
- **How it showed:** A reading that had counted was sent again after its window's readings were deleted. It got 422, and a
  row in `uncounted.csv`. No result changes.
- **Cause:** The gateway then has only the window's mean, so it cannot tell a repeat from a new reading.
- **Fix:** None. Two were worked through by reading, and not built. A checksum of each reading takes about the room of the
  reading itself. Taking any reading of a complete window for a repeat would confirm new ones that never count.
- **Measured:** A stored reading takes 15 bits, or 27 with jittered stamps (50 synthetic sensors, ten readings each). Any record that
  mistakes only one new reading in a million for a repeat needs 20 bits for each, and every such mistake loses a confirmed reading. So on a
  disk of fixed size no checksum remembers much longer than the readings do.
- **Test:** `tests/gateway/test_revision.py::test_a_repeat_is_not_refused_once_its_window_has_left_the_disk`, an expected
  failure.
