# A former session dated a bridge's queue by its arrival

- **Found by:** A model tester, at 6b1589bf. 4dece0a read no former session.
- **How it showed:** A bridged topic gave way to one with `undated = "live"`. After a break of the bridge's link, a sensor that read 20 was an exact 155.
- **Cause:** The former session took `undated` from its source's present settings. It also never asked for retained messages, so it knew no copies.
- **Fix:** The stricter of the message's settings and the present ones applies, and a former session asks as any other does until it leaves.
- **Cost:** None.
- **Test:** `tests/gateway/test_retained.py::test_a_former_topic_is_still_checked_for_bridges_and_copies`.
- **Script:** `former-session-dates-a-bridges-queue.py`.
