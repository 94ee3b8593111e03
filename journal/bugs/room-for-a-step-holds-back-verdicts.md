# The room for a town's step held back an all-clear, and holds back an alert

- **Found by:** A model tester, on `acd6ed7d`. It came with [the fix for silent sensors that stay](silent-area-stays-while-the-town-steps.md).
- **How it showed:** With one gateway of 16 dead, noise went from 55 to 80 dB and back, and its district got no all-clear. With two dead, a town that warmed from 31 to 37 °C in 80 s gave that district only a warning of 35 °C.
- **Cause:** A bound reached back over the greatest step each way, even where the two cancelled.
- **Fix:** A step counts only as far as no opposite one has undone it, or the town is still from where it was. Three typical moves are left on top.
- **Cost:** No room is left for a sensor that followed a step but not its reversal.
- **Left:** The warming town has the inputs of the story `stay`, in which the dark half is still at 31 °C and the district at 34. Without the room, such stories held as little as 5%.
  No bound can both hold there and open this alert, so the district has its warning until a gateway returns or the rest reach about 40 °C. Slower rises open theirs 30 to 240 s later than on 4dece0a.
- **Test:** `tests/estimator/test_steps.py`. The first script and its control pass at `dffdbc1e`, which no new tester has tried. What is left is an expected failure.
- **Scripts:** `noise-with-one-dead-gateway-never-clears.py`, `heat-with-two-dead-gateways-opens-no-alert.py`
