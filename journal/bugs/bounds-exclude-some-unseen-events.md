# Bounds left out several sorts of unseen event, and still leave out two

- **Found by:** A model's review of the manual's exceptions.
- **How it showed:** Four had been added after failing runs. Those for [silent sensors near live ones](small-fire-at-one-dead-gateway-breaks-bounds.md) and for [a step of the town](silent-area-stays-while-the-town-steps.md) are fixed.
- **Cause:** The other two have the inputs of a calm day, so only room in every bound can cover them.
- **Attempt:** Each got that room in a trial, on five towns.

  | Event | Room | Held at 0.95 | What it did on a calm day |
  |---|---|---|---|
  | 6 °C colder among four silent gateways | As much below as above | From 29% to 100% | A district's bound reached 2.7 °C down, where it had reached 0.1. Its heat alert would wait until it was that far over |
  | 200 µg/m³ at one of three places, among sensors over 1 km apart | What the nearest sensor would not see | From 68% to 100% | Every place's upper bound rose from about 33 to 337, with nothing broken. No place's alert could ever clear |

  A place cannot have less room for being one of many, since its result must not depend on the others.
- **State:** Limits. Both lie outside the fault model, and covering them would hold back real alerts, or all-clears, inside it.
- **Test:** `tests/estimator/test_limits.py` finds each one's inputs equal to a calm day's, and tests what is promised there.
