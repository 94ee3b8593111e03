# Late windows and messages in three old runs

- **Found by:** Models, in runs of `vicinal chaos` and the check from outside.

| Run | How it showed | Now |
|---|---|---|
| [Seed 4702](../archive.md), with an archive | Twelve messages were late after a restore of all nodes, which took 26 s to resume | Run once more at 1cdb7d7c, with the same options, on three shared cores. None was late, and seven such restores resumed within 9.4 s. **The run failed** for the reason below |
| [Seeds 13002 and 13003](../history-check.md), at 800 gateways | Retired nodes served a window after 16 s, a late report took 64 s, and an all-clear was 1.2 s late | 13002 passed on six cores, at 1bf76c30 with [one more fix](live-window-waits-for-corrections.md): 48 faults, and a worst wait of 11.7 s. **13003 failed** without that fix, on four cores where it had had six. See below. The expected failure is in `tests/node/test_starved.py` |
| [The upgrade from 0.2.0](../checks/from-outside.md) | An all-clear was missing, and the opening came again under a new key | Run again at 8898280d, on three cores. All six all-clears came. An opening under a second key was not looked for. **The run failed** another check, which did not know that an `incomplete` district's alerts are now `unconfirmed`. With that check mended (f0d0e14a), the same record passes |

- **The new failure:** Three times, a warning or alert was told just after a restore, and had ended within 10 s. Its ending waited for an unbroken run of windows, but the
  district's `restored` message did not, and left it out of `open`. So receivers ended it early, in two of the cases by 5 and 22 s.
  That was fixed in a869f893. At e757fde8 the seed passed, with 55 faults, and eight restores resumed within 6.7 s. That run had five cores of its own, which is more than those that failed.
- **13003 on four cores:** Other programs used some of them, and windows took up to 17 s with no fault. With 25 faults, seven reads of windows took up to 17.9 s, two alerts for
  missed windows were up to 10 s late, and six all-clears were out of date. One window that late data made over had no correction: the last block still listed it as awaiting its review.
  The others were not traced. It has yet to run on six cores.
