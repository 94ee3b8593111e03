# A hub drops nothing that it has confirmed, and no input stops it

Testers stopped both hubs with one message, with a burst of 7 MB, and with 600 large posts. They also found a dozen ways in which a confirmed message was dropped.
Twins run the same code on the same input, so a second hub is no help against either. Each bug has a file in [bugs](bugs/).

## One exit

Four functions used to decide alone whether to count a loss. Now `Holding.release` is the only way out of the log's table of held items, and it takes a `Fate`:
filed, on a twin, exported, held anew, spent (the confirmed list makes no more of it) or damaged. An export is synced before its release, and is named after that.

| When much is held | For | Against |
|---|---|---|
| Drop past 256 MiB (before) | Simple | A country fills that in 100 s without nodes, since any battery voltage may be a new kind |
| Stop confirming | Loses nothing | One missing setting, or a short outage of the nodes, would stop all devices |
| Keep it in the log, with an index of 24 bytes a batch (chosen) | It all counts later | Only a full disk stops confirming. Past two million batches, the oldest are exported whole |

Messages that need a setting go to twins as blocks. Matching them with the twin's own copies would need a digest of each in memory. So a hub holds both, reads both, and
relies on equal readings being repeats. `status` gives the largest count of any one origin. Messages that only await a list are not copied, as that is most of all traffic.
`/safe-to-stop` goes by ticks for those, so they can still be lost on a broker that forbids ticks.

## Bounded work

A batch's cost cannot be told from its size: a byte costs from 0.02 to 14 µs. A budget of bytes that is safe for slow messages would cut fast ones into calls of a few hundred.
So the parser looks at the clock after each message that no template takes, and its callers bring the rest again.

That left single messages. Measured alone, at about 240 KB each:

| Message | Parsing, s | Filing, s |
|---|---|---|
| 7,000 stored readings, each in its own window | 0.14 | 0.22 |
| 16,000 named numbers | 1.2 | 0 |
| 8,000 devices, each of another shape | 3.0 | 0 |
| One array of 120,000 numbers | 3.4 | 0 |

Over 2.5 s counts as a pause. So messages of over 16 KiB are parsed in a thread, by a parser of their own. LoRaWAN messages stay on the loop, since they share its memory of frames.
So does a held message that is read again. Holding large messages in the log and reading them later was rejected, as a partner's live batch would then miss its window.

600 posts of 250 KB were all confirmed in about 110 s, on three cores that also ran three nodes and the senders. Each hub stayed under 130 MB. Before, 25 were confirmed, and each grew past 1.3 GB.
It took 140 s while each round still copied the waiting posts for the templates. Both hubs were short of CPU, and where the rest goes was not traced.

| µs for a dated message of three readings, best of five on a busy machine | Before | After |
|---|---|---|
| In batches of 10 | 28 | 24 |
| In batches of 2,000 | 3.8 | 2.0 |
| With a battery's voltage, which is held, in batches of 2,000 | 8.8 | 2.5 to 3.7 |

The first two are within the noise. The third gains because a held message's readings are now noted as columns.

## Guards

Parsing, filing, each window's report and each chore catch any exception, name it, and go on. Filing halves its sensors until it has the one at fault. A report is not halved,
so a reading that broke one would hold up its whole window. The simulation fails on any logged exception, so that the guards hide nothing from tests.

The fuzzer sent 58,000 messages, in 48 shapes of all formats, with random mixes of means and samples. None raised. In 50 seeds with held messages and failing hubs, each message counted once.

## Time

`SureTime` follows the proved clock, but no faster than the process runs, and the log is trimmed by it. Giving up a window by that time too was rejected:
after a long stop, a backlog that the nodes no longer take would keep the site unhealthy for weeks. So such a window is exported, and is owed again if the clock goes back.
While the clock is far ahead, MQTT messages with right stamps are still refused by name as too old, and are not kept.
