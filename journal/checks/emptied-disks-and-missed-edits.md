# Emptied disks, missed edits, half-failed nodes and gateways' bounds

A model tester who did not write these fixes read them, and ran real nodes and gateways. Each run was made once.

## What held

- The controls of 19 scripts: 16 on versions and reads, and those on an alert's suspects, retention and `apply` after a restore.
- No version rose and no loss was reported after a staggered first start of six nodes, or after three added nodes, a recut and one emptied disk.
  Nor after a rolling upgrade from 0.4.0.dev3 with an emptied disk on each release, a node taken back, and a restart of all.
- Three emptied replicas got a floor beside another cell, with and without an edit, and when they started one at a time with no gateway running.
- In process, 34 cases of gateways with 1 to 300 sensors: waves, ramps, rising noise and crackling microphones. Coverage was 93% or more in all,
  and never over half a point below the release's. Bounds were 2% to 15% wider in most. One crackling microphone among 5 to 17 made the others' two to four times as wide.

## Finds

- Fixed: [emptied replicas beside a spare of the release](../bugs/emptied-cell-beside-a-released-spare-reuses-versions.md).
- A stated cost, seen: a cell whose nodes first start after other nodes were emptied gets a floor that it does not need.

## Changed tests

| Test | Verdict |
|---|---|
| `tests/hub/test_nodes.py` | Stricter: it also checks every batch after the first that was stored. Another of its tests failed once on overloaded cores, as a node answered `upgrade` late. It now asks again |
| `tests/datagrams/test_server.py` | As strict. An answer from the wrong address now fails it too |
| `tests/archive/keeper.py` | As strict. It no longer depends on the machine's free space |
| `tests/gateway/test_going_back.py` | As strict. It expects the newer release's refusal, and still an unchanged folder |
| `tests/formats/test_release_archive.py` | As strict. Only the new fixture may raise versions, and it must |
| `tests/outages/test_routes.py` | As strict, once the worker runs |
| `verification/simulation/whole/shape.py` | Wider, but a seed may now draw another schedule |
| `verification/ledger/judge.py` | Stricter |
| `tests/simulation/test_whole.py`, a limit of 2,400 s for the longest | As strict on promises, by reading: its seed, faults and assertions are unchanged. It would no longer show the simulation becoming four times as slow |

Three tests of `tests/node/test_edits.py` timed out on four cores that also ran four sites, and passed with those cores to themselves.

## Leads, by reading

- A read worker that hangs as it starts is not watched, and one that cannot be killed is waited for. The client then still waits 90 s, whatever its timeout.
- A new disk becomes sound on the first sound peer that it hears. If that peer never heard its earlier disk, later word that it had run is ignored.
- Not run: the controls of the two scripts on gateways' bounds.
