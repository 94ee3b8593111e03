# The first connected gateway vouched for districts that were never heard

- **Found by:** A model tester, on 0.2.0.
- **How it showed:** District bounds were 3 dB wide, with errors of 5 to 10 dB.
- **Cause:** There was no sample of the spread between gateways, so the sensors' errors were taken to average away.
- **Fix:** A gateway that was never heard is unknown until eight have been. A district that was mostly never heard is
  unknown.
- **Attempts that failed:** Eight gateways alone still let one district in 16 miss for a whole run, as its error is a
  single draw.
- **Test:** `tests/estimator/test_grounds.py::test_the_first_gateway_does_not_vouch_for_the_others`.
- **Script:** `first-gateway-vouches-for-districts.py`
