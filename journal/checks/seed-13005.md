# Chaos seed 13005

`vicinal chaos --gateways 800 --minutes 20 --seed 13005 --cells 3 --mixed`, which makes six cells. At e757fde8, on five cores that were partly shared, it had 38 faults and **failed**.
It lost nothing, and gave no wrong result.

| What broke | What the record shows |
|---|---|
| Four reads of windows took up to 27.8 s, around a jump of all clocks | One node had each window within 15 s. The others' reads timed out at 8 s, or were refused as overload |
| Two nodes' status did not tell of the jump | The check waits 2 s for a status, and counts no answer as silence. The median read on those two nodes then took 3.9 and 8 s. The status is not recorded, so a timeout is an inference |
| 245 reports took over 60 s | They are from the fault before, which had cut off all gateways for a minute. In the 39 s between the faults, cells took backlog only at their rationed rate. Then no gateway had a proved clock for 22 s, which the check counts as time in reach |
| Three alerts for missed windows were up to 14.5 s late | Their windows were filled in 28 and 30 s after `lose-two` and `restore-all`, later than newer windows. The corrections rode on the next live block |

## The load

Reads were slow from the first second, with no fault. The median of all reads in each 40 s was mostly 0.1 to 1 s, where two runs without `--mixed` had 0.01 to 0.1 s.

A rerun at 6b1589bf had six cores, and the cores were sampled. They were 2 to 15% idle in most of its first 10 minutes, and it **failed** too, with 39 faults.
In the same jump, two reads took up to 22.7 s and two statuses were missing. Three alerts for missed windows were 2 s late. No report was late.

| Cores used | Gateways | Nodes' main processes | Publishing workers | Read processes |
|---|---|---|---|---|
| Before the jump | 0.4 to 1.0 | 0.8 to 1.1 | 1.8 to 3.5 | 0.4 to 1.0 |
| During it | 1.3 to 2.0 | 0.9 to 1.1 | 1.4 to 2.6 | 0.4 to 0.6 |
| The 15 s after it | 3.3 to 4.4 | 0.6 to 0.7 | 0.5 to 1.2 | 0.1 to 0.3 |

The partner posts over an hour of old means in the first half of the run. Every replica then judges those windows and hours again, which took half of the workers' time.
After the jump, 740 gateways file their withheld readings again at once, at about 60 ms each. Here they do that on the nodes' cores, and at a higher priority than the nodes' reads.
The three nodes then had under 2.5 cores in all, where [the sizing](../../docs/performance.md#sizing) asks for six.

## What was fixed

- [Daily rules read their hours with no time limit](../bugs/hours-are-read-again-with-no-time-limit.md).
- [A node that stood aside would not judge a gateway's clock](../bugs/no-node-judges-a-clock-while-all-stand-aside.md).
- [Revisions took turns with the windows that had just been missed](../bugs/revisions-take-turns-with-missed-windows.md).

None takes much work off the cores. With them, at 8063e6c7 on six cores, the seed passed once, with 35 faults and a worst wait of 11.8 s.
Its reads were as slow as before. Its faults fell at other times, and the jump came at 710 s, after the partner's old means. So the pass does not show that these fixes are enough.
