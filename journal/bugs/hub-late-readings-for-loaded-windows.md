# A hub confirmed late readings for loaded windows, and they never counted

- **Found by:** A tester (a model).
- **How it showed:** `vicinal load` published six of a window's ten readings. The other four got 202 from a hub, and the window stayed partial.
- **Cause:** Nodes add reports up only by their `parts`, and otherwise keep the fullest. Groups' reports had none, since a hub took its log to hold every reading of a window.
- **Fix:** `hub/parts.py` gives parts to `load`'s reports for groups, to a hub's late reports, and to all reports of a hub with no twin.
  Refusing windows from before the log began was rejected, as a new site's devices may well bring their stored history.
  Twins' live reports have none. Twins that are apart could hold a reading and its restamped copy in two periods, and nodes would add those.
- **Cost:** 9 bytes or more for each part-filled sensor of those reports, which blocks keep too. Windows that 0.4.0.dev3 loaded have no parts, and neither have those that twins reported live before all their disks were lost.
- **Test:** `tests/hub/test_parts.py`.
