# A warning that a filled gap splits in two is told late (open)

- **Found by:** `vicinal chaos --gateways 800 --seed 12704 --cells 3`, at c25f1c3, in `fast-clock-one-down`.
- **How it showed:** Three violations, all of one warning, which came 29.6 s after its window's close where 22.7 s were allowed.
- **What the record shows:** The district already had a warning of that rule, told before the fault. Two windows were missed, and could be
  filled only when the third node was back. They showed that the first warning had ended, so the spell after the gap became a second warning, and
  was told 3 s after that node's return. The first one's ending came 13 s later still. So the webhook had an open warning throughout.
- **Not established:** Whether 0.3.3 does the same, and whether the product or the check should change. The check takes an ending's own time,
  which lies in the gap, as the end of the cover.
- **Test:** None yet.
