# Alertmanager got no alerts through a proxy that refuses large requests with 503

- **Found by:** A model tester, at 33f95998.
- **Regression of:** f5c65520, which was never released.
- **How it showed:** nginx was set to answer 503 to requests over 16 kB. Three minutes after 200 alerts opened, Alertmanager had none.
- **Cause:** Every 429 or 503 was taken for a limit on the rate, so the batch was never split.
- **Fix:** It is taken so only if the receiver has accepted a batch as large. All of 400 alerts then arrived, as did 800 through a limit of five requests a second.
- **Second fix:** If such a limit was lowered below a size that had passed, no crowd got through until the node restarted. A size now counts for 90 s.
  That is longer than requests stay small after a refusal, so a limit on the rate cannot halve them again and again.
- **Test:** `tests/alerts/test_crowds.py::test_alertmanager_gets_3200_alerts_and_the_watchdog_within_15_s`, with 503.
