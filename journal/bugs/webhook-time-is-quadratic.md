# The time to tell a webhook of alerts grew with the square of their number

- **Found by:** A tester (a model).
- **How it showed:** Of 10,000 alerts that opened in one window, the last reached a prompt webhook after 31 to 40 s.
- **Cause:** A round began at most 256 messages, and each round first worked out all that was owed.
- **Fix:** A connection whose messages are accepted takes the next track's, and a round lasts in proportion to its messages. A refusal ends that connection's round, so a webhook that limits the rate is offered no more than before.
  The messages are listed in pieces, with the node's other work in between. In the tester's script the last opening came after 11.4 s.
- **Cost:** Receipts are saved after a round, which takes up to 5 s for 10,000 messages. A node that crashes then repeats more of them, under the same keys. A later window's alerts wait for that round.
- **Test:** `tests/alerts/test_crowds.py::test_ten_times_the_alerts_are_not_worked_out_more_often_for_a_webhook`.
