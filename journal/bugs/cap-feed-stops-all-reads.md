# With thousands of open alerts, the CAP feed kept a node from answering anything else

- **Found by:** A tester (a model).
- **How it showed:** With 16,000 alerts open, each poll of `/v1/alerts/cap` left other reads unanswered for 11 to 16 s.
- **Cause:** The whole feed was rendered in one call on the read process's event loop, and again for each block. The lists of alerts and verdicts were made in the same way.
- **Fix:** All three are made 32 alerts at a time, once for all who ask. The feed keeps its entries, and renders only new ones.
  In the tester's script the slowest other read took 0.6 s. The first feed took 9.2 s, and later ones 0.3 and 0.7 s.
- **Cost:** A read process that has served the feed holds its last entries, 2 kB for each alert.
- **Test:** `tests/alerts/test_crowds.py::test_other_reads_have_turns_while_an_answer_with_many_alerts_is_made`, and `test_the_next_blocks_feed_renders_only_its_new_messages`.
