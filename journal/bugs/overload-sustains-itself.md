# Overload could sustain itself, and recuts on starved cores made reads fail

- **Found by:** Load runs of 0.2.0, with 800,000 sensors or more, and with five nodes on two busy cores.
- **How it showed:** Waits stayed long and readings were missing when the runs ended. On the busy cores, reads failed
  for up to 133 s.
- **Cause:** Several: [backlog was refused](../backlog-under-overload.md), [gateways probed in a tight
  loop](clock-set-makes-gateway-hammer-node.md), and [a starved worker never started](starved-worker-never-starts.md).
- **Fix:** Each of those. In a run of `vicinal chaos --gateways 300 --seed 1`, all three nodes were then held to 2% of
  one core for 100 s. They published the oldest window about 8 s after that ended, every acknowledged report was
  published, and no value or version was wrong. Deadlines were missed meanwhile, and 3,263 prompt sensors were first
  estimated.
- **What is left:** It was not run again with 800,000 sensors. On two busy cores the five nodes did not answer for their
  status within 2 s even before a recut, and that run was ended before its verdict. Such nodes are too small for their
  load, and their reads still miss the deadline.
- **Attempts that failed:** Giving the read process the main one's priority. With three nodes and eight busy programs on
  one core, a recut's first window was not read within 15 s either way. With two such programs it was, either way.
- **Test:** `tests/replication/test_overload.py`, and `tests/node/test_starved.py`, an expected failure.
