# One restarted gateway bore out a shared jump

- **Found by:** A model tester.
- **How it showed:** All clocks jumped, and the nodes and one gateway restarted. If that gateway was heard first, the site
  took the wrong time, though the others told of the jump.
- **Cause:** A restarted gateway knows of no jump, and one witness was enough.
- **Fix:** A lone witness whose clock no node has agreed with waits for a second, or for 12 s of silence. A time to which
  half of its gateways jumped is refused. If no running gateway is heard in those 12 s, the start looks like one after a
  power cut.
- **Cost:** After a power cut from which only one of several gateways returns, publishing resumes up to 12 s later.
- **Test:** `tests/replication/test_clock.py::test_a_gateway_that_restarted_in_a_shared_jump_does_not_bear_it_out`.
