# Half of a window was dropped in silence if an old gateway sent either half

- **Found by:** A model tester, as a lead. It was reproduced on a worker's code, and not on running nodes.
- **How it showed:** A sensor changed gateway in mid-window. Five of nine readings counted, and `status` named nothing.
- **Cause:** A report of an earlier release, or one that was sent at level 2, does not say which periods it has. Only parts that do were compared.
- **Fix:** At level 3, `status` names a sensor of which two gateways each have a part, unless both give their periods. The result stays partial.
- **Why they are not added up:** Two gateways that heard the same four readings can send the very same reports, and those would count twice.
  Nor can two such halves from one gateway's two disks be named: they are the same as a report and its revision. Upgrading the gateways ends both.
- **Cost:** None.
- **Test:** `tests/node/test_relayed.py::test_two_gateways_halves_are_added_up_or_named`.
