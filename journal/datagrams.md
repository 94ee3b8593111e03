# Reports as datagrams

## The problem

When all gateways lose their connections at once, TLS handshakes take most of a node's CPU, and live sensors are estimated
([reconnections](reconnections.md)). Pacing only chooses who is late. With datagrams there is no connection to lose.

## The protocol

Prototypes were compared before this was built, as a server's CPU for 50,000 gateways on loopback.

| | µs a request | After a node's restart |
|---|---|---|
| A home-made AES-GCM datagram | 16 | 25 µs, but it takes replays |
| **CoAP with OSCORE, framed by us** | 20 | 114 µs |
| aiocoap, with contexts in a dictionary | 408 | |
| aioquic | 230 | 2,700 µs |

[The manual](../docs/formats.md#reports-as-datagrams) has the profile. aiocoap is the outside client in the tests.

## The first try, and why it was taken out

da8c7305 resent after the standard's 2 to 3 s, so only a hedge could rescue a lost datagram. The grace therefore got a floor of 0.75 s,
rising to 3.35 s from 30,000 gateways, which slowed small sites and broke the target for large ones. A gateway took 62 MB. No test failed
without the fallback, and one failed now and then.

That one, run 60 times, failed 10. In the three that were read, a probe had met the block before a report did. When it timed out, its path was
closed, and the waiting report dialled the same node instead of using the open standby. At 50,000 gateways that is a storm. It was the product.
Now a path that is only in doubt is still used, where HTTPS would need a handshake (`takes_datagram`).

## Loss

| Option | Needless packets | Verdict |
|---|---|---|
| The standard's 2 to 3 s, and a longer grace | None | The first try |
| A fixed 0.3 s | 4.7 datagrams a report, in the prototype | Feeds overload |
| The node asks those that are missing to resend | None | Not built. It needs a NAT's mapping to outlast a window, and does nothing in a failover |
| An empty acknowledgement, and the receipt apart | One for each slow report | Not built. The node would have to resend too |
| **Twice the gateway's mean wait for a receipt** | 1 in 200, in one steady run of 6,000 | Built |

All gateways join the queue at once, so the last waits about twice the mean. A copy sent then is rarely needless, and arrives with the last of the
others, inside the grace that nodes learn anyway. The pauses then double, which is the congestion control that RFC 7252, 4.8.1, asks for.

## A block

Silence may be a dead node or a blocked port, so the hedge goes to the second replica over HTTPS, which serves for both. A node cannot tell a block from
a power cut. So both ends work out the same time (`core/reports/hedging.py`): 0.25 s in a small site, 1.5 s at 50,000 gateways, and more if receipts are slow. Nodes wait
for that and 0.2 s, but only in a window that lacks over 0.1% of the expected gateways. In a small site that is the old least grace.

The simulation shows that each half is needed. With `block-datagrams`, no sensor goes unheard. With either of the mutants `hedges-go-as-datagrams-too` and
`nodes-do-not-wait-for-hedges`, all of one window's do. `Shape(large=True)` gives its six gateways the timers and thrift of 50,000.

The hedge needs an open connection, which costs a node 30 kB and a handshake for each gateway. So a large site opens them at 55 a second. Until then a block
makes reports late for some minutes. A gateway that has found UDP blocked remembers that through a restart.

## Handshakes that were left

| Where | Change |
|---|---|
| A first start needed up to three for each gateway, for the secrets | From 5,000 gateways a node, `init` writes them into the gateways' files |
| Each start and each edit sends every gateway its schedule, of 1,812 bytes. That was too long, so all would have dialled | Long receipts are compressed, to 826 bytes, and come in blocks if need be. Blocks alone took eight round trips, as the first batch is short. It is now padded |
| At the end of a rotation's overlap, all dropped that node's secret at once | Answers under an old key ask for renewal, and gateways fetch at 400 a second |
| Nodes that stall look like a block, so all would dial | 2% dial after a silent race, and a little more after each |
| After an overload, every gateway has a backlog that is too long for one datagram | Up to 100 reports go a datagram at a time |
| Probes of a node that has restarted, each with a challenge | 3,300 a second for three nodes |

## A collapse on real machines

The first national run with datagrams never left its cold start. In five minutes one node read 3.2 million datagrams, shed 3.0 million and took 22,000.
Loopback had shown nothing of this, as a packet costs little there. I had guessed that pacing the calls that can wait would be enough.

| Cause | Change |
|---|---|
| The queue was served oldest first, so every answer was 6 s late | Past 3 s it is served from its newest end |
| Intake was paused while any of nine cells was late, which was always | Datagrams are never paused |
| A round was 5 ms, with twelve turns of a busy loop between | A round lasts as long as the gap before it, up to 40 ms |
| Challenges, which bring no report, delayed gateways that were already in | They wait until nothing else does |
| Unanswered gateways sent seven datagrams a window, and soon all dialled | `SendBudget`: one a window in silence. The chance of dialling had quadrupled with each race, and now barely grows |

The changes were not timed apart. `tests/datagrams/test_overload.py` models the node on a virtual clock: with the old queue 43 of 340 gateways are served in the
sixteenth window, and with the new all are from the twelfth.

**The question for a cluster** was whether one group converges where packets are dear. It had three 2-core nodes 20 ms apart, an MTU of 1,500, and 50,000 gateways on
six more machines. In its one run all were reporting 35 s after the nodes' start, at 1.03 datagrams a report. Through a storm and a killed node, no live sensor was
estimated and no promise was broken. The median wait was 3.9 s, and the worst 7.3 s, in the window of the kill. A main process and its front ends took 3.4 to 4.0 core-seconds a window.
The restarted node got its gateways back slowly: a quarter or fewer in 35 s.

The price is paid after an outage of the nodes. A large site's gateways then try only every 8 s, so some miss the first window.

## Other decisions

**The request for a secret carries the token, not the Sender ID.** During a rotation a gateway has two tokens, and Sender IDs are
plain on the wire. The holder of the old token could otherwise have asked for the new one's secret.

**An old key's secrets end with its certificate.** In the first try a node took them until it restarted. Whoever had stolen that key, with the
tokens' proofs beside it, could have sent reports as any gateway.

**Sockets are emptied into a queue before anything is decrypted.** At Linux's old default limit, 48 sockets hold fewer reports than a node
of a large site gets at a close.

**A gateway takes AES-CCM from the OpenSSL that `ssl` has loaded,** through `ctypes`. `cryptography` has a second copy, of 8 MB. A gateway
of 50 sensors now has 53.0 MB resident with datagrams, where it had 61.8 (one run each). Nodes keep `cryptography`, which is quicker.

## Measured

Single runs of `benchmarks/scale/rows.py`, before the send budget. Nodes and load shared four cores of a busy machine, so waits are mostly the load's own.

| Trial | Gateways | Transport | Packets lost | Median wait | Worst | Live sensors estimated | Intake, core-s a window |
|---|---|---|---|---|---|---|---|
| `many` | 6,000 | HTTPS | | 1.56 s | 1.77 s | None | 3.2 |
| `many` | 6,000 | Datagrams | | 1.28 s | 1.50 s | None | 3.2 |
| The same, beside other work on its cores | 6,000 | Datagrams | | 1.77 s | 4.91 s | 0.035% | 3.6 |
| `storm` | 8,000 | Datagrams | 1% | 2.33 s | 2.67 s | None | 3.2 |
| `many` | 8,000 | Datagrams | 1% | 2.77 s | 3.59 s | 0.002% | 3.5 |

With the whole load on one core, it starved. One run with datagrams never confirmed its gateways' clocks, so all reports were still in the spools at its end. Another had 1.1% estimated, and one
on HTTPS 8%. At this size intake is the fixed cost of small rounds, whatever the transport.

With the standard's 2 to 3 s in place of the learned timer, and the send budget, one `storm` of 8,000 with 1% lost had waits of 2.95 and 4.16 s, and 0.044% estimated.
Hedges then do the rescuing. Its last receipts took up to 10.6 s, against 2.3.

`benchmarks/scale/datagrams.py` times the socket, cipher and framing. A quick path for the usual envelope, with the token's check and the nonce each made once, took it from
39 to 25 µs in one pair of runs, and from 28 to 25 in another. The floor is 13. Apart, `sendto` takes 5.1 µs, `recvfrom` 1.7, and the cipher 2.5 each way, and the rest is Python.
`recvmmsg` and `sendmmsg` might save 2, so they were not built [until later](failover.md#cheaper-datagrams). A new context costs 115 µs.

`vicinal chaos` passed with nine faults of datagrams and kills. It passed twice with a roll from ec1130d2, with half of the gateways left on that release by a script
outside the repository. The whole simulation passed 24 ordinary seeds before the send budget, and 14 of 15 `large` ones after it. At 329ae627, seed 113 with a spare and two cells
failed: two nodes lost their disks within 10 s, and history was made again although the third had it. That looks like recovery and not datagrams, but was not traced.

Repeating the live tests showed that a path which was never used passed for open, so that a block was not remembered (2 runs of 10; none of 24 since).
[The review of the profile](checks/datagrams.md) was by a model that had not written it.

## Not done

- `Shape(large=True)` is not yet drawn for random seeds. [Failover in a large site](failover.md) has the later runs of it, and of `many`.
- No real network or NAT, but for [the national runs](where-the-time-goes.md). The bench counts the link's bytes over TCP only.
- In a large site, a block that strikes under 0.1% of a cell's gateways, or ones on a slow link, makes one of their windows late.
- `ranked_selector.py` stays. It lets HTTPS finish one cell while another is read, and sites below level 4, or with UDP blocked, still need that.
- A forged datagram with a Sender ID that was seen on the wire costs a node about 50 µs. A flood would push gateways to HTTPS.
- The simulation and the chaos proxies send no ICMP, so to datagrams a dead node looks paused there. Linux limits ICMP too, except on loopback.
