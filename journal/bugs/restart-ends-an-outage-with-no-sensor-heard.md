# Restarting a gateway ended its outage, with no sensor heard

- **Found by:** A model tester.
- **How it showed:** Sensors with a stated period had stopped. The gateway was restarted, and `outage_ended` was sent.
- **Cause:** After a start or an edit, each slow sensor was taken to have sent just before.
- **Fix:** Not if all were overdue already. The gateway saves that as it falls silent.
- **Cost:** One small write when a gateway falls silent, and one when it returns.
- **Test:** `tests/gateway/test_arrivals.py`.
- **Script:** `restart-ends-an-outage-with-no-sensor-heard.py`.
- **Then:** A second tester found that a broker's retained messages still ended it. A sensor's first message no longer counts if its stamp is from before the silence.
