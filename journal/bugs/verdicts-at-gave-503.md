# Open: `/v1/alerts/verdicts?at=` once gave a 503

- **Found by:** A model, on the unreleased 0.3.0.
- **How it showed:** One read was refused, with no reason recorded.
- **Cause:** Not found. The route reads every window of the longest average with a majority's confirmation, so one that
  is being revised or filled in may refuse it.
- **Fix:** None. It now reads fewer windows where sensors are slow.
- **Test:** None, as it has not recurred.
