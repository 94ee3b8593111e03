# "Known then" showed late suspects, an outage's future and windows that came later

- **Found by:** A model tester, in Chromium, on 0.4.0.dev2.
- **How it showed:** A silent sensor was listed as a suspect at its late reading. An outage had its end before it began. In missed windows
  open alerts were pending. An estimate had lost its neighbours. Spots moved with late suspects, and the day's chart read past the time on show.
- **Cause:** Revisions overwrote the suspects and dropped the evidence. The outage's panel fell back on today's record. A window that is
  filled in has no alerts of its own. The fix of [the same fault](known-then-shows-what-was-not-known.md) had gone panel by panel.
- **Fix:** See [the design](../known-then.md).
- **Cost:** Block format 7, and revised blocks keep their evidence. Below level 4, some of a revised window's suspects are left out.
- **Test:** `tests/web/test_known.py` and `tests/api/test_first.py`
- **Script:** None.
