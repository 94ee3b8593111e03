# `Client.changes` reconnected without pause or end

- **Found by:** A model tester.
- **How it showed:** When every stream failed at its first window, the client reconnected at once, for ever. The tester's
  script was lost, and the test reproduces its description.
- **Cause:** Any event counted as progress, and every stream begins with a heartbeat.
- **Fix:** The first event does not count, so the usual pauses and `timeout_s` apply.
- **Cost:** None.
- **Test:** `tests/client/test_client.py::test_changes_pause_and_give_up_if_every_stream_ends_as_it_begins`.
