# Late windows and messages in three old runs

- **Found by:** Models, in runs of `vicinal chaos` and the check from outside.

| Run | How it showed | Now |
|---|---|---|
| [Seed 4702](../archive.md), with an archive | Twelve messages were late after a restore of all nodes, which took 26 s to resume | Run once more at 1cdb7d7c, with the same options, on three shared cores. None was late, and seven such restores resumed within 9.4 s. **The run failed** for the reason below |
| [Seeds 13002 and 13003](../history-check.md), at 800 gateways | Retired nodes served a window after 16 s, a late report took 64 s, and an all-clear was 1.2 s late | Open. Both had saturated cores, and were not run again for want of six idle ones. The expected failure is in `tests/node/test_starved.py` |
| [The upgrade from 0.2.0](../checks/from-outside.md) | An all-clear was missing, and the opening came again under a new key | Not run again. The all-clear was due while every node still ran 0.2.0, so no later release could send it. The repeat was not looked into |

- **The new failure:** Three times, a warning or alert was told just after a restore, and had ended within 10 s. Its ending waited for an unbroken run of windows, but the
  district's `restored` message did not, and left it out of `open`. So receivers ended it early, in two of the cases by 5 and 22 s.
  That was fixed in a869f893, and the seed has not been run since.
