# After a blackout, a live window waited for the corrections of the missed ones

- **Found by:** `vicinal chaos`, in [run 45](../checks/healing.md).
- **How it showed:** A window that closed 28 s after a blackout of nine nodes took 15.1 s. That record was lost, and the seed passed when it was run again.
  With only blackouts, and a busy program that took a quarter of each of the two cores, windows 33 to 48 s after one took 15.9 to 19.6 s.
  That run 45 had this cause is an inference.
- **Cause:** A filled-in window with a hazard has the next live block judge the whole gap again, so that it can tell the correction. That had no time limit.
  A profile put three quarters of the slow builds' time there. Such a build took up to 1.6 core-seconds, against a median of 0.1, and a worker was getting a fourteenth of a core.
  Peers that took over began the same review.
- **Fix:** The review stops 7 s after the window's close, or after a second if that is later. The block then tells none of its findings, and the work goes on between windows.
  The same blackouts then passed, once, and the worst wait was 9.8 s. Publishing took up to 29.9 s of its 30 to resume.
- **Cost:** On starved cores, a hazard in missed windows can be told some windows later.
- **What is left:** A build also takes in all the recent blocks that have reached the disk, with no limit. One took 17.8 s in that run, and a peer published meanwhile.
  Going on without them could undo an alert. The expected failure for starved cores is `tests/node/test_starved.py`.
- **Test:** `tests/alerts/test_review_time.py` and `tests/node/test_loading.py::test_a_build_has_the_less_time_for_corrections_the_later_it_is`.
