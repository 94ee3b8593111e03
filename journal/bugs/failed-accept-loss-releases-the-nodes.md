# `apply --accept-loss` failed, and yet the nodes went on without the change

- **Found by:** A model tester.
- **How it showed:** Two nodes had stopped for [a mute that they had lost](mute-lapses-after-a-lost-disk.md), and the third was down. From a folder that lacked it too, `apply --accept-loss` exited 2 with
  "not confirmed". Both nodes then published without the mute, though nothing was written off, and the third still had it.
- **Cause:** The command first tells the nodes that they have all that the operator has, and only then proposes the write-off. Two of three registrars that have restarted cannot vote on it.
- **Fix:** Nodes say whether they may vote. If too few may, and `--lost` does not name the absent one, the command fails before it tells them anything. With `--lost`, it first checks the rest of the request, since it
  could otherwise impose the write-off and then be refused. Where only `rebuild` can help, it releases them as before: that command refuses nodes that wait.
- **Cost:** The site stays stopped until that node runs, on any disk, or is given up. A node that dies during the command can still leave the others released, as the operator asked.
- **Test:** `tests/node/test_start_read.py::test_nor_does_an_accept_loss_that_fails`. On real nodes, nothing was published until the third node was back, and then with the mute.
