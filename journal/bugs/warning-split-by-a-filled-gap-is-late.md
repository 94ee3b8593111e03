# The check called a warning late while the receiver held its predecessor

- **Found by:** `vicinal chaos --gateways 800 --seed 12704 --cells 3`, at c25f1c3, in `fast-clock-one-down`. A model traced it.
- **How it showed:** Three violations, all of one warning, which came 29.6 s after its window's close where 22.7 s were allowed.
- **What the blocks show:** Window 57 warned, and 58 ended that warning. Then one node went down and another lost its disk, before the
  ending was told. The two that ran built 60 to 62 without 58, so they went on with the first warning, which the webhook held. The district
  was over in 60 and 61. When the third returned with 58, that spell became a second warning, and was told within 3 s.
- **Why the product stays:** The webhook had a warning at every moment at which one was due. The two nodes could not know of the ending.
  A new id after every gap would page again for nothing, and [voiding such a block](../alerts-state.md#what-the-simulation-found) has reopened alerts.
- **The check was wrong:** It took a warning to cover nothing after its ending's date, even if that ending came a minute later. For
  Alertmanager it already went by arrival. Now the successor is due with the missed window that ended its predecessor, and only if the
  receiver holds that one, at the same level, at the usual deadline. It must still come, and be dated rightly. The record passes.
- **Test:** `tests/chaos/test_successors.py`, which also breaks each condition.
- **Second reading, by another model:** The new rule moves two deadlines in this record, both of this warning, and none in seed 12705's.
  It was not quite as strict: the excuse outlasted the predecessor, so a receiver could hold no warning for as long as the gap took to fill. The successor
  is now also due within 15 s of the ending's arrival. The record still passes.
