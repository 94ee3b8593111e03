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

## Read by another model

| Change | Verdict |
|---|---|
| 10a0491f replaces a test that frozen sensors open no `below` alert with its opposite | Justified. The test shows equal reports from calm fog, which must open the alert, as it does on ec1130d2 |
| 1c253d1a changes two tests in `test_staleness.py` | Stricter: a list that was taken is now refused, and the way out is tested |
| The gateway's and the node's part of bc75187c, edc49c71, 7437d6a0 and 1748b92c | Read, and no fault found. Not run apart from their tests |
| The stated source in `docs/guarantees.md` had gained "bell-shaped", and a loud event "from a minute into the silence" | Weaker, so both are undone, and the cases are known issues. The two minutes of growth stay, since the room always assumed them |
