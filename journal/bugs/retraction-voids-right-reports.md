# A retraction voided the right reports of a gateway that had leapt late, or never

- **Found by:** A model, reading the code of 0.3.1.
- **How it showed:** In a virtual story, such a gateway delivered rightly dated reports for windows that the nodes then
  retracted. Those windows were published again as estimates.
- **Cause:** A retraction takes all that its windows hold, and the gateway sent again only what a leap had misdated.
- **Fix:** It also sends again its acknowledged reports of those windows, if their clock kept the present time.
- **Cost:** While the last retraction covers reports of the past six hours, each start of the gateway repeats them.
- **Test:** `tests/gateway/test_proof.py::test_rightly_dated_reports_are_sent_again_if_their_windows_are_retracted`.
