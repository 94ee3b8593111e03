# A gateway that drifted while it was offline published its backlog under the wrong times

- **Found by:** The model that wrote 0.3.0's fix for drift, as a limit of it.
- **How it showed:** The clock drifted 20 s in an outage, and stamped the readings. The whole backlog was exact, and its
  end was 20 s off.
- **Cause:** Reports that a proved clock had filed stayed proved, whatever was learned of that clock later.
- **Fix:** After a minute without an answer, the clock is judged before any report goes. If a node, or a step to a clock
  that is then proved, shows a drift of over 2.5 s, the reports from when it would have passed that are withheld. Not
  if no sensor was prompt by that clock, since their stamps are then their own.
- **Attempts that failed:** The first kept the clock only in memory, and let live reports pass unjudged. A model tester
  showed both, with `restart-forgets-an-offline-drift.py` and `live-reports-escape-the-drift-check.py`.
- **Cost:** A round trip before the first report after such a silence. The withheld reports wait for
  `vicinal release`, with any rightly stamped readings that they also hold.
- **Still open:** A reboot, or a correction without a step, before any node answers leaves no trace of the error.
- **Why no fix is possible:** A clock that gained 25 s before a power cut of 85 s, a right one with a cut of 60 s, and one
  that lost 25 s with a cut of 35 s leave the same files, byte for byte, and meet the nodes at the same moment. Any rule
  treats the three alike. To withhold would strand the right backlog of every outage that ends in a power cut, which is
  the usual case and is promised.
- **Test:** `tests/gateway/test_proof.py::test_what_a_clock_stamped_after_it_had_drifted_offline_is_withheld`. The open
  case is `test_a_drift_offline_that_ends_in_a_reboot_misdates_nothing`, an expected failure, and the proof is
  `test_a_drift_that_ends_in_a_reboot_leaves_the_same_files_as_a_right_clock`.
- **Closed:** The raw clock shows a slew, and a proof lapses once 200 ppm could have passed 2.5 s. The proof that no rule could tell the two stories apart held only for the two slewed clocks. See [A gateway guesses no time](../gateway-guesses-no-time.md), which also lists the tests that replace those above.
