# A boot that had reached no node hid every backlog of its time

- **Found by:** A model tester, on the first fix of the gateways' clocks.
- **How it showed:** With every clock right, dated readings of that boot stayed withheld in later boots.
- **Cause:** Later boots took every unproved clock for a wrong one.
- **Fix:** They remember only a clock that a node or a jump had shown to be wrong.
- **What is left:** A sensor that shared a wrong clock of which nothing was known, and hands over its readings after a
  reboot, is believed.
- **Test:** `tests/gateway/test_proof.py::test_a_boot_that_reached_no_node_hides_no_backlog_of_its_time`.
- **Expected failure:**
  `tests/gateway/test_proof.py::test_a_backlog_that_an_earlier_boots_wrong_clock_stamped_is_not_misdated`.
- **Script:** `right-clock-of-earlier-boot-withholds-backlog.py`
- **Closed:** Every boot that reached no node is unproved. A backlog of its times is withheld, unless the input says `stamped_by = "sensor"`. See [A gateway guesses no time](../gateway-guesses-no-time.md), which also lists the tests that replace those above.
