# Moving sensors changed the corrected air of past hours

- **Found by:** a model tester, on 2aa65bc0.
- **How it showed:** After three sensors moved, 1,632 of 2,304 past hours changed by over 1%, and a district went from 28.9 to 36.0 µg/m³.
- **Cause:** The correction and districts' means went by today's list.
- **Fix:** Each day goes by the list that it began with, and what was learned is carried over by id and spot. A station that leaves stays on as a silent one. A district's air is the mean of the hour's own rows. One network with a column for every past position was rejected, since later positions would take the places of earlier neighbours. The label of a device's model is still today's, as nodes serve no past labels.
- **Cost:** A sensor that is added, or moved by over 100 m, has no corrected value until the next day of UTC. Neighbours are found again on each day with another list. Every day's file is written again once.
- **Test:** `tests/validated/test_past_lists.py`
