# A second reading of the alerts' twins, changed tests and fixes

By a model tester that wrote none of them. Its own changes, which are named here, have had no second reader.

## Twins

| Entry | Commit | Verdict |
|---|---|---|
| 4 | b0469586 | Stands. The inputs are equal by construction, as the readings that differ have not left the gateways. The test asserts the 30 s and the correction |
| 12 | b0469586 | The twin stands: the bytes are equal, and smoke must alert. **The case gets no mark, warning or correction,** and any would be on real smoke too. The tests show what ends it |
| 13 | b0469586, b8bb26ec | The same. The second commit replaced a claim that had failed with the one that the manual makes, which is fair |
| 13, `below` | None | At the floor, fog is now a tested twin. Above a known floor this reader saw a bug, but its fix missed real hazards and [was undone](../bugs/steady-fall-above-a-known-floor-opens-no-alert.md): calm fog is a twin there too |
| 16 | b0469586 | Stands, with a warning, and never `under` |
| 20 | b0469586 | Both stand, with `incomplete` asserted. No test shows the two endings that a webhook can get |
| 9, 10 | [limits-bounds.md](limits-bounds.md) | Both stand. Reports, ticks and lists are compared, the twin holds, and a control shows that the comparison can fail. In 10 the mark and the correction are asserted. In 9 the mark is one that every place has |
| 3 | The same | Stands. Its test has one seed. Seeds 1 to 5, with and without places, all held within the slack of 0.02, and nothing was unknown. The least were 0.953 at 0.95, and 0.977 at 0.98 |

## Changed tests and checkers

| Change | Verdict |
|---|---|
| The checker of versions (e7014992) | Justified. It excuses one step more, which `docs/heat.md` promises, and four controls still fail. It matched a source by its start alone, so an hour's estimate could excuse a window. It now asks for a window |
| The simulator's `flock` (27412781) | Justified: a kernel frees those locks too. It could free a later lock on the same file under the same number, if the first process had closed its own and then died |
| `test_status.py` bypasses the refusal (26a8f308) | Justified. Earlier releases wrote such chains, the assertions are unchanged, and `test_departed.py` tests the refusal |
| The stand-in in `test_delivery.py` (5ad4defe) | As strict. It is now a real `Receiver`, with the same assertion |
| `test_departed.py` (f4b6138e) | Stricter but for one case. It had lost the one in which a district stays, and must get nothing from the old replicas. That is back |

## On real processes

The cores were shared with much other work. Receivers were a webhook and Alertmanager, the latter behind nginx.

| Run | Result |
|---|---|
| A dark district's cell stops: two replicas paused, cut off or killed, or all three cut from each other | Each receiver had one opening and one all-clear |
| All three are killed, or cut from the other six nodes | Alertmanager had one alert. **The webhook got a second opening, and then `replaced`.** No node in reach knows what it had. The README lists that |
| Late data for a dropped district, with its replicas killed, or restored from backups | Told once |
| The same in two batches, with one replica down or wiped | **Told again under a new key.** [Mended](../bugs/returning-replica-repeats-a-dropped-districts-correction.md), and then told once in both |
| The same with two replicas on ec1130d2, which were then upgraded | Told once, by the third |
| 3,200 alerts on three nodes, a limit of 16 kB, and a node killed amid the openings and another amid the all-clears | None was lost or out of order. The 256 openings in flight came twice, under their keys. The last opening took 10.3 s and **the last all-clear 17.8 s.** Alertmanager's watchdog was at most 13.5 s old |
| The same with 6,400 alerts and 4 kB, twice | None was lost or out of order. **The last opening took 18 s, and the last all-clear 24 and 25 s.** The webhook's [heartbeat was late](../bugs/heartbeat-waits-behind-a-crowd-of-alerts.md) in the first |
| 800 alerts, and a limit of five requests a second | All arrived, but [no round finished](../bugs/no-round-finishes-behind-a-rate-limit.md) |

## Smoke and faults at remote gateways

Seeded towns of 24 gateways ran under ec1130d2 and under the fix (876bfda8), with one or two gateways in a remote district.

- **Smoke,** as puffs, ramps, tails and drifts, in 40 towns: of 545 windows that were truly over, 31 were not `over` before and 23 are now. None was `under`. Alerts opened in 34 and 36.
- **Lasting faults,** in 39 towns: the same ten false alerts under both.
- **Faults that are rolled back after a minute,** in 14 towns: 13 false alerts under both. In the seven with an odd sensor, ec1130d2 held the verdict back for four or five windows more.
  It did so by the accident that the fix removed. Passing smoke sends those very reports, so with a short average the fix can let through an alert that ec1130d2 held back.
- Under both, the room for a remote gateway's leap lapses once that gateway reads well again, even if its fault had reached another. Keeping it for the whole average was not tried.
