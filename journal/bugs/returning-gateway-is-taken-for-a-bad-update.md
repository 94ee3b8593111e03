# A gateway that returned into a hazard was taken for a bad update

- **Found by:** `vicinal chaos --gateways 800 --minutes 20 --seed 15002`, at 2c344b3a.
- **How it showed:** A district's noise was exactly 60.05 dB, against a threshold of 58.44, and got only a warning. The 35 microphones of two gateways were in doubt, though those around them read the same.
- **Cause:** One of those gateways, and probably both, had been unheard for three windows while the noise rose. A leap was measured from the gateway's last reading, but its neighbours' over one window. So they seemed to have stayed.
- **Fix:** No doubt begins for a gateway that was away, if most of its twelve nearest sound neighbours now read within a quarter of its leap.
  With that window's readings, and both gateways set as away and odd, the 35 were in doubt before and are not now. The whole seed was not run again.
- **Cost:** A gateway that returns with a fault is believed if its sound neighbours read nearly the same.
- **Test:** `tests/alerts/test_updates.py::test_a_gateway_that_returns_to_what_its_neighbours_now_read_is_not_in_doubt`. The next shows that an update which silences each gateway first still opens nothing.
