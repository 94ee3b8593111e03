# After a stall, gateways were too slow to leave a node that had gone deaf

- **Found by:** A model, in a run of `vicinal chaos` on unreleased 0.3.1.
- **How it showed:** Ten seconds after all nodes had stalled for 20 s, one stopped hearing. Thirteen gateways had not
  tried another a second after the close, and 605 live sensors were estimated.
- **Cause:** Read in the code, and not proved on that run. The hedge follows the middle of the last three
  acknowledgements, and two were the stall's. The nodes' grace had already gone back to normal.
- **Fix:** It follows the quickest of the three.
- **Test:**
  `tests/gateway/test_replica_selection.py::test_the_acknowledgements_of_a_stall_do_not_delay_the_next_windows_hedge`.
