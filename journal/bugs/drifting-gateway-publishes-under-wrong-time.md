# A drifting gateway published exact results under the wrong time

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** A gateway that had drifted 20 s behind was believed. One 45 s ahead had its backlog published under
  the wrong times once it was set.
- **Cause:** A proof lasted until a reboot or a jump, whatever the nodes answered.
- **Fix:** It ends when two nodes show an error of over 2.5 s, or one does and no other opposes it. From then on each
  further 1.5 s of drift begins a new clock with its measured error, by which its readings are placed once the clock is
  right.
- **Attempts that failed:** Adding up the least drift that each exchange proved fell short by a round trip each time,
  and misplaced readings by 7 s.
- **What is left:** For drift while no node can be reached, see
  [offline-drift-misdates-a-backlog.md](offline-drift-misdates-a-backlog.md).
- **Test:** `tests/gateway/test_proof.py::test_a_drifting_clock_loses_its_proof`.
- **Script:** `drifting-gateway-publishes-under-wrong-time.py`
