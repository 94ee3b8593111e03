# The gateway's clock, spool and uplink

## A wrong clock

**Problem.** The centre refuses a batch whose `sent_s` is off, but that judges the clock at sending. A gateway can
boot at yesterday's time with its uplink down, spool an hour, have its clock set, and then send that hour under a
correct `sent_s`. Nothing in the reports would show it.

| Option (argued, not built) | Why not |
|---|---|
| Correct the clock from the receipt | Recovering nodes count gateways as witnesses of the time. Gateways that echo the centre would confirm its error |
| Trust windows that lie between the last good one and now | A board that restores the time of its last shutdown passes this test while wrong |
| File nothing until the clock is confirmed | Loses data whenever a gateway starts during an outage |

**Chosen.** Each report records its clock's origin, wall time minus monotonic time. That survives a restart of the
process and changes at a boot or a jump. One agreement with the centre releases every report of that origin. The
price: a boot that never reaches the centre has its reports withheld until an operator releases them.

Missed at first: a reading stamped just before the clock is set arrives just after, and looks like a day-old
backlog under the good clock. Older stamps are now refused for a minute after a jump.

### The age of a spool file

An acknowledged file's age was the wall clock minus the file's time. Asking that the clock be vouched for, and then
that it had not leapt since, still left two ways to lose the six hours: the gateway and its node leap ahead together,
or the last write meets a clock that is behind. Both failed a test, at 1 day, 40 days and 10 years. The receipts' time
would fail the first too. So age is now monotonic, and starts again with the process. A gateway that never runs for six
hours keeps its files until room is short, which harms nothing.

The size limit had the opposite fault. It dropped the lowest windows first, so files from a fast clock, which are never
sent, outlived reports that could be. They now go first.

`vicinal chaos --gateways 40 --minutes 4 --fault gateway-clocks` then passed on seeds 2, 3 and 4. They were picked
beforehand for leaping both 1 and 40 days ahead, which 9 of their 36 faults did.

## Late readings

An incomplete window's readings go into its spool record, and complete windows keep none. A ring in memory would
take 2.5 KB a window: 5.4 MB for six hours, or 4.3 GB over 800 gateways on one machine. Losing the record is safe,
because the centre takes the fuller of two reports and never their sum.

The spool is one appended file an hour, named after its windows. Finding a window needs no index, a torn write
costs one record, and a hosted gateway holds no spool file open.

## Hedging

A fixed 250 ms would send everything twice on a slow link. A plain smoothed round trip would grow with a busy
centre, and then a paused node costs seconds. So acknowledgements may raise the wait only to 400 ms, and only
probes, which wait for no disk, may show that the link is slow. The first version let the link's estimate creep up
on any answer, which would have mistaken a steadily slow centre for a slow link. A request that loses the race
runs on, since cancelling it would close its connection and bring on a storm of handshakes.

## Handshakes

With 4,000 gateways starting against four nodes, 85% of sensors had not got through after 150 s. Each request
opened its own connection and gave it 5 s, less than the wait in a node's accept queue, so the nodes spent all their
time shaking hands with callers who had gone. Now there is one handshake with a replica at a time. It outlives its
request and gets 20 s, while the TCP connection before it, which costs the node nothing to abandon, still gets 5 s.
`sent_s` is stamped after connecting, so a slow handshake does not look like a slow clock. Together with a
cheaper key exchange, made at the same time, the nodes' connection counts levelled off after 25 s in one run, on
under half a core each. The two changes were not measured apart.

### Twenty thousand at once

A million sensors' first three windows waited 10 to 15 s, with most sensors unknown. A count of dials showed why: 54,000
handshakes for 20,000 gateways. Each hedged its first request onto all three nodes, and went on probing the other two once
it had got through to one. Those that were connected took the turns of those that were not.

| Option | Result |
|---|---|
| Dial one node at a time | Argued. A losing dial ends within 5 s anyway, so the probes and hedges that follow are the waste |
| Hold back after a slow dial | Argued. A paused node makes dials slow too, and that is when the standby is needed |
| **A crowded node says so in its receipts, and a gateway that has a connection then opens no other for 15 to 30 s** | The first window waited 5.5 s and 2.1 s in two runs, and no later one more than 4.5 s. The standbys' handshakes follow over half a minute |

A report that was acknowledged after its race had been given up was also sent again. Both changes went in together, and posts
in the first window fell from 48,000 to 23,000. Gateways of 0.1.0 ignore the request, and still take three windows.

## Memory and CPU

One process with 50 single-reading datagrams a second (`python -m benchmarks.gateway.process`), one run of each,
on a machine with a load average of 15 to 50. The targets were 60 MB and 2% of a core.

| Version | Resident, no loss and 10% loss | Share of a core |
|---|---|---|
| aiohttp client; arrays for every datagram; settings parsed every 5 s | 69.0, 69.5 MB | 2.15%, 2.25% |
| httptools on a bare protocol; scalars for one reading; files parsed on change | 59.8, 60.8 MB | 1.45%, 1.65% |
| The command replaces itself with a fresh interpreter | 49.0, 48.7 MB | 1.45%, 1.53% |

The last step came from the process's memory map: the option parser loads pydantic, which then stayed for life.

Forked from a frozen heap, a gateway's private pages fell from 9.7 MB to 7.2 MB with the second step. We guessed
that the imputer and its BLAS buffers were much of the rest. Switching it off saved 0.02 MB, and syncing without a
thread 0.24 MB, so both stay.
