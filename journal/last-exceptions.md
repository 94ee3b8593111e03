# The last known exceptions

After the twelve groups of fixes, the guarantees still listed cases that could give a wrong answer. For each, the question was whether
any node or gateway has evidence of it. A model did this work.

## Gateways

| Case | Decision | Test, in `tests/gateway` |
|---|---|---|
| A restamped copy, across a change of the gateway's list | Fixed. The search for copies now looks into the other list's window | `test_terms.py::…across_a_change_of_the_list` |
| A jump and its return, in a stall | Fails closed. Linux cancels a timer whenever the clock is set, so what waited is withheld | `test_leaps.py::…the_kernel_says_that_the_clock_was_set` |
| The same while the gateway is stopped | A limit. Nothing recorded that clock, and its stamps look like a backlog | `test_leaps.py::…looks_like_a_backlog` |
| A fast sensor's restamped copy | A limit. Its true readings repeat a value within 0.1 s too | `test_revision.py::…taken_for_its_next_reading` |
| A disk that is lost in mid-window | A limit. Reports have no stamps, so adding the parts would count a sender's repeats twice | `test_revision.py::…keeps_its_larger_part…` |
| An undated message behind an unannounced bridge | A limit. The packets are those of a live message | `test_inputs.py::…unannounced_bridge…`, on Mosquitto |

- The kernel's word is tested through a stand-in, since no test may set the machine's clock. The real timer is only shown to be made, and to stay quiet.
- The first try heeded that word after any 2.5 s without a look at the clock. But an idle gateway looks only every 5 s, so each small step
  of a time service would have withheld delayed readings. It now counts only in a stall of over 10 s.
- Refusing all readings from before a new disk was not built. Every new gateway would lose its sensors' backlog.
- `undated = "withhold"` as the default was not taken. Devices that send no time would then never count.
