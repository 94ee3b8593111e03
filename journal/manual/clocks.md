# Details behind docs/clocks.md

These passages give the mechanisms, rare cases and measurements that [the page](../../docs/clocks.md) leaves out.

## The site's time

Running nodes keep the time by their monotonic clocks. They follow the drift of their wall clocks' median, but no jump of
over 2 s. So a bad time server, even one that every node and gateway shares, misdates nothing. Run chrony with several
sources on every machine.

## Steps that need no operator

In these, the kernel or gateways that have not jumped show that the time which the nodes kept is wrong.

| Step | Needs |
|---|---|
| The machine was suspended | The kernel has counted that time |
| The nodes' machines were paused, or their clocks had drifted | 30% of the gateways have the new time, on clocks that used to agree with the nodes and have not jumped since. A step back is at most a minute |
| A time service first set the clocks, forward | The kernel called the clock unsynchronised before and synchronised after, and the gateways have the new time. `status` warns of the period that was dated before it |

Gateways of release 0.3 show only a pause of over 17 s. Those before 0.3.2 cannot tell of their own jumps, so the nodes
take a leap ahead that they share for a pause.

## Accept a jump

Nodes that all restart during a jump hear of it from gateways that kept running, and publish nothing until the clocks are set or you accept
them. Otherwise a start cannot tell a wrong clock from a longer power cut. So if all machines boot with one wrong time, the site runs by
it, and the correction is a jump like any other. `status` then names the period that may be misdated. Check the time, and run:

The step is recorded as an edit, so a node that is down takes it up when it returns. It needs a majority of the
registrars. It is refused while the gateways still have the old time. A step back needs `--retract-from`, since the site has
published past it. The command also confirms the time for nodes that wait for a gateway after a long shutdown.

## Retractions

A retraction needs a write quorum of the [registrars](../../docs/changes.md#registrars), and a majority of each cell's nodes. Every node starts again,
which takes a few seconds and does not count as a restart, and moves those windows to `cells/CELL/retracted/`. **No command brings them back.** They are
published again under higher versions, from what the gateways [send again](../../docs/gateway.md#clocks).

- Alerts, corrections and outages that were told stay listed, and open ones go on under their ids. Steps that lie in the future are dated to the present.
- An hour or day that holds either end gets 503 until that window is published again. Its version then rises.
- Each retraction of the same windows multiplies their versions. From about the fourth, the command refuses, since they
  would overflow. A `--retract-from` after the newest window still accepts the time, and publishing waits until then.
- Edits that were made under the wrong time apply from the command on. A mute moves with a step back. After a step forward it keeps its end, so see `vicinal mute list`.
- If a recut was made under the wrong time, `status` asks for a `vicinal apply`, which makes it again in the present.
