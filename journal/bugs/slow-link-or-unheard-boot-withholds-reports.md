# Real readings stay withheld if no exchange can prove their clock (open)

- **Found by:** A model, reading the design of 0.2.0.
- **How it showed:** A link on which every packet takes over 2.5 s never proves a clock. The reports of a boot that
  never reached a node, and a few seconds around a small error, wait for `vicinal release`.
- **Cause:** A round trip bounds a clock's error only by its two journeys, and nothing relates one boot's monotonic
  clock to the next. A right clock looks just like a wrong one.
- **Fix:** None: sending them could publish exact results under the wrong time. They are kept, counted and named in
  `status`. In 0.3.0 not even `vicinal release` sent those of the slow link, since it vouched only for earlier clocks.
  It now also vouches for a present one that the nodes have answered too slowly to judge, and none has found wrong.
- **Test:** `tests/gateway/test_clock.py::test_a_right_clock_gets_its_reports_through_a_link_that_is_always_slow` and
  `tests/gateway/test_proof.py::test_the_reports_of_a_boot_that_reached_no_node_are_sent_without_the_operator`, expected
  failures, and
  `tests/gateway/test_proof.py::test_the_operator_can_vouch_for_a_clock_that_the_nodes_answer_too_slowly_to_judge`.
- **Closed:** In part. An unheard boot's own-clock stamps are sent by themselves, and `vicinal release` refuses a period that was measured wrong. A link that is always slow still needs the operator. See [A gateway guesses no time](../gateway-guesses-no-time.md), which also lists the tests that replace those above.
- **Why the rest cannot be fixed:** See [the argument](../checks/clocks-that-look-alike.md).
