# A second reading of the testers' late fixes

By a model tester who wrote none of them, from 33f95998. Each live case ran once, on a busy machine.

| Commit | Verdict |
|---|---|
| 80614c98 | Holds. Each correction reached the webhook once: with one replica dead and another hung, after staggered restarts, over three recuts, and with a replica retired, lost or handed over. Beside five nodes of ec1130d2, the old replicas logged no warning, and each release restored the other's backup |
| f5c65520 | 800 alerts and their endings passed a limit of five requests a second, with a node killed each time. It had [a regression](../bugs/proxy-that-refuses-large-posts-with-503-gets-no-alerts.md). With three nodes behind that limit, `status` still named refusals 25 s after the last ending |
| 6b04159a | Holds, though the webhook was fast. Heartbeats due every 20 s were at most 22 s apart, and no track was out of order |
| 5e37c331 | [Undone](../bugs/steady-fall-above-a-known-floor-opens-no-alert.md), as it missed real falls |
| aadc375e | It had [a regression](../bugs/hung-broker-delays-a-stop-for-each-source.md). With one source a stop took at most 1.1 s, on a dead, hung or slow broker. No exact mean was wrong |
| 7d21d224 | Justified, by reading. It only shrinks the set of excuses, so the checker is stricter |
| 57d325b4 | Justified, by reading. The clock gets the same timeline, own times and peers' times in both cases, the shutdown is harmless, and a second test asserts that the period is named, as `docs/clocks.md` promises. It is a twin only while no gateway calls |

## Still open

A gateway took ten undated readings a second over a round trip of 0.3 s, and was restarted in a burst. It withheld 12 to 14 readings each time.
At ec1130d2, four sensors of ten lost their exact result in three such restarts of four; here eight or nine did. The cause was not found.
It is not the last proof, since a stop late in a window does the same. Stopped between bursts with no proof to seek, both releases left eight exact.
