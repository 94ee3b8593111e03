# A gateway with a valid token is believed

- **Found by:** A model tester.
- **How it showed:** After a sensor had moved, a forged report with its old gateway's token overruled it in new windows. A
  forged claim of a later change stops a one-node site, and holds up `apply`.
- **Cause:** Nodes take a report under any list that its gateway once had, and heed a gateway that knows more than they do.
- **Fix:** None. Both need a stolen token, which is outside the fault model, and `revoke` ends both. An honest gateway that
  was cut off over the move sends the same report, and refusing it would lose confirmed readings. A claim could carry a
  signature, but released gateways store none, and ignoring theirs would let a restored site fork. Browsers check no
  revocation of a private authority, a wiped node has only its bundle, and replacing the authority would be a new feature.
- **Cost:** None.
- **Test:** None of its own. The claim's is `tests/node/test_start_read.py`.
