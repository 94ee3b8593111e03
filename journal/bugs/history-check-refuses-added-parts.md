# The history check took the parts of a window for a double count

- **Found by:** `vicinal chaos --gateways 800 --minutes 20 --cells 3 --seed 14003`, at 466705ab.
- **How it showed:** 746 answers broke "nothing counts twice". In a jump of all clocks, a gateway had sent one window in parts of 6 and 4 readings, which the nodes rightly added.
  Only the first answer was traced before the record was lost.
- **Cause:** `checkers/truth.py` allowed a sensor only the readings of its fullest report.
- **Fix:** It also allows one reading for each further period that another report names. A repeat, an earlier report, a shared period or a report that names no periods adds nothing.
  Acknowledged parts must now add up too, which was not checked before. A model that did not write the change read it, and found it as strict.
- **Cost:** None.
- **Tests:** `tests/chaos/test_truth.py` forges histories with one reading too many, and one too few. Seven of its twelve cases fail with the old check.
