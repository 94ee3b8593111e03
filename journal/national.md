# A national network on fifteen machines

**The question.** One machine has cores for three nodes and the load of 50,000 gateways, and that passes with a node killed. It cannot show
whether anything still grows with the whole site when each node has the same share: five groups of replicas, gateways on the borders between
them, reads of the whole country, and five nodes lost at once. Nor can it hold ten million sensors.

The smallest cluster that answers this has the target's fifteen 2-core nodes. The load needs a core for each 2,000 gateways, and the
observers four for each million sensors.

## First runs: both failed

Each ran once, from a cold start, with TLS, 500 reads a second and 7.5% of gateways dead. Sixteen 8-core machines played the gateways.

| | Ten million, a node killed | 250,000 gateways, a storm and a zone lost |
|---|---|---|
| Commit | 5b92711 | 5660299 |
| Wait: median, worst | Over 60 s | 8.9 s, 20.6 s |
| Live sensors first published unheard | 95% | 72% |
| Core-seconds a window on the busiest node, of 20 | 9.8 | 9.1 |
| Its memory | 7.1 GB | 3.8 GB |
| Between zones, a window | 157 MB | 289 MB |

Neither site recovered, so many reports were still in the gateways' spools at the end. Two causes showed.

- **Connecting fed itself.** Before any fault, one node accepted 480,000 connections in 190 s and finished 31,000 handshakes. Gateways had
  given up on the rest, and dialled again. Loopback had not shown this.
- **The machines' network is a tunnel that runs on their own cores.** With stolen time it took half of them, in proportion to packets.

**The next question.** Does the site keep up once gateways dial less, on two cores that it has to itself? That takes 4-core machines with each
node held to two, and twice the load machines, since those were full after the storm.

## Second runs

At a65f1a6, which has [gateways' backoff](reconnections.md). The code and the machines changed together, so neither's gain is known by itself.

| | Ten million, a node killed | 250,000 gateways, a storm and a zone lost |
|---|---|---|
| Verdict | **Failed:** late windows and failed reads throughout | No promise broken, and no read failed |
| Wait: median, worst | 11 s or more, over 60 s | 4.4 s, 12.2 s |
| Live sensors first published unheard | 60% | 3.0%, against a target of 0.1% |
| Results `overloaded` | 112 million | 2.3 million |
| Core-seconds a window on a node, of 20 | 14 to 17, of four looked at | 11.3 at most |
| Its memory | 7.5 to 8.2 GB | 4.2 GB |
| Between zones, a window | 27 to 39 MB from each node | 291 MB, or 2.5 TB a day |

A node now accepted 39,000 connections for 38,000 handshakes. In the storm, some gateways' backoff held their reports for up to 65 s, and
the lost zone held some for 24 s. That is where to look for the 3%.

Ten million is two million for each three nodes, which is at the limit even on one quiet machine. Here the main process took about 7 of each node's
core-seconds, and the read process 3. Its backlog had not drained when the run ended, so the run cannot show that nothing was lost.
[A smaller site that was starved and left to drain](backlog-under-overload.md#does-it-drain) lost nothing.
