# Large reads could shut alerts out

- **Found by:** A model tester, by reading.
- **How it showed:** While 24 large answers were in the making, `/v1/alerts`, the verdicts and the CAP feed got 503. No release
  had this.
- **Cause:** When [they came to be rendered in pieces](cap-feed-stops-all-reads.md), they took on the limit of large answers too.
- **Fix:** They are still made once and in pieces, but outside that limit.
- **Test:** `tests/alerts/test_crowds.py`
