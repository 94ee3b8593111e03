# After a blackout, the last replica to return waited for the backlog again

- **Found by:** `vicinal chaos --gateways 800 --seed 14001`, in [two runs](spell-across-a-gap-is-told-late.md).
- **How it showed:** Two nodes had run for 16 s when the third returned, which allowed the three missed windows to be filled in. Two were served within 3 s, and the last after 12.5 s.
- **Cause:** After a break, a replica leaves the gateways up to 12 s to send their backlog. The third node counted that from its own start, and had not seen the backlog come.
  It had the first turn, and its peers left the windows to it, as it was busy with late readings. The records show only the times, which fit this in both runs.
  On the virtual clock, five of six seeds took 12.2 to 12.8 s.
- **Fix:** A heartbeat says for how long its sender has been taking reports. A replica that has caught up since its own break does not wait if a peer's wait is over. Those seeds now take 0.9 to 2.5 s.
- **Attempt that failed:** Leaving such windows to the peers still took up to 10.6 s, since they ask twice before they take a busy replica's work.
- **Cost:** One more field in a heartbeat, which older releases ignore. Beside those, the wait is as before.
- **Test:** `tests/replication/test_stalls.py::test_missed_windows_do_not_wait_for_the_backlog_again_when_the_last_replica_returns`
