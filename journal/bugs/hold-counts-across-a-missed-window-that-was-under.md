# A hold counts across a missed window that was under

- **Found by:** The history check at 800 gateways, with seeds 9187 and 4010, during the work on 0.3.2.
- **How it showed:** After slow disks or a blackout, an alert opened although a missed window in its hold was under. In
  four runs, a spell in missed windows was also told 69 to 85 s after the majority returned.
- **Cause:** Not established.
- **Fix:** **Open.** No fix has landed, and the false opening has no test yet.
