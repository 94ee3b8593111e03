# A retraction sends its hour's version back (open)

- **Found by:** A model tester, on 0.3.0.
- **How it showed:** After two shared leaps in one hour, each corrected, its version fell from 91174 to 39071. After one
  leap it falls only until the next window is published.
- **Cause:** An hour's version is the sum of its windows' versions, and retracted windows are absent until they are
  published again.
- **Fix:** None. While the version is that sum, as the manual promises, it must fall when a window goes.
- **Attempts that failed:** On paper: adding each retraction's serial for every window of the hour. Replicas confirm a
  read by their blocks alone, and each makes its own retraction with its own range, so two nodes could then serve one
  hour under two versions, and a retraction that is dropped would send it back too.
- **Test:** `tests/results/test_rollup.py::test_an_hour_keeps_its_version_when_some_of_its_windows_are_retracted`, an
  expected failure.
- **Script:** `retraction-sends-the-hours-version-back.py`
