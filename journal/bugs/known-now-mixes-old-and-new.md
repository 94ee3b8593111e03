# "Known now" gave old figures beside new ones

- **Found by:** A model tester, in Chromium, on 0.4.0.dev2.
- **How it showed:** "95.5 exact, 100% heard" stood beside "undecided, 5.9 µg/m³, heard 56%".
- **Cause:** Only a verdict that late data overturned got new figures, and an open page did not ask again.
- **Fix:** Any verdict whose figures moved gets them. What is not judged again is marked "at the time".
- **Cost:** Each such read assesses the window once more.
- **Test:** `tests/web/test_known.py::test_known_now_gives_a_verdict_that_stands_its_new_figures`, and the one after it
- **Script:** None.
