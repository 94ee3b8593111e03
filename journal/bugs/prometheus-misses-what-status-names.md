# Silent devices and gateways' problems reached no Prometheus rule

- **Found by:** A model tester.
- **How it showed:** Half of a site's devices were silent, or `status` named a gateway's lost readings, and nothing fired.
- **Cause:** No metric gave the number of devices, or of gateways with a problem.
- **Fix:** There are `vicinal_devices` and `vicinal_gateways_in_trouble`, with rules. So have a move that does not end, a replica with no majority, and a single late window. Probes' 503s no longer count as refused reads.
- **Cost:** A node that a gateway has left repeats its problem for two minutes, so that rule can outlast `status` by as much.
- **Test:** `tests/deploy/test_rules.py`.
