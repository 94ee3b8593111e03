# A window took 19 to 27 s when most gateways' clocks jumped

- **Found by:** The history check of 0.2.0.
- **How it showed:** Twice in `vicinal chaos` with 800 gateways, under the fault `gateway-clocks`.
- **Cause:** Not established. The likely one is the [tight loop of probes](clock-set-makes-gateway-hammer-node.md), in
  hundreds of gateways on the nodes' cores.
- **Fix:** That loop is gone. `vicinal chaos --gateways 80 --minutes 4 --seed 835 --fault gateway-clocks` then had a
  worst wait of 1.7 s in twelve faults. It was not run again with 800.
- **Test:** `tests/gateway/test_proof.py::test_a_verdict_that_finds_the_clock_set_makes_the_next_one_count`.
