# Versions after the loss of a whole site

## The problem

With all nodes restored or emptied, windows that had been exact under version 1 came back as unknown under version 1. The nodes filled
in the gap after the backup before the gateways had sent everything again, and a dead gateway never does. [A rebuild](rebuilding.md) already
raises a floor for this, but only its command makes one.

## Who makes the floor

| Option | Trouble |
|---|---|
| `apply` imposes it before it releases the restored nodes | With one node still away it cannot be decided safely, and that node fills in the gap later, with no command. Nodes in the operator's own folder never wait for `apply`. Two emptied disks beside a survivor need no `apply` either |
| The nodes floor all windows up to the time of the edit | Live windows are being voted on meanwhile. A replica with the edit and one without it would use different Paxos instances for one window |
| **Lost replicas claim the windows before their voting floor, and do not finish their catch-up until a step of the registrars has floored them** | Built. No majority can vote on such a window until then, and live windows wait for nothing |

The floor is chosen for each cell, since each one doubles. A hundred cells that became ready one by one would otherwise use up 32 bits.
A cell has room for eleven. After that it goes on without one, as before.

The step takes a number in the chain. So it waits while a gateway or the archive shows a change that the nodes lack, which it would give up.
For that, a replica now looks at the archive once it has copied from its peers, and not only once it has caught up.

## What the model found

The first version passed its live test, and was wrong twice. Writing `floors.pml` showed that a replica could finish on the word of
peers that had finished before it, without having the floor itself. And a survivor that lacked the floor could still propose under the old serials.
Now each asks its peers afresh, and waits until they have its floor.

Spin then found a third history. A replica hears that no peer has lost anything, one of them loses its disk and claims, and the registrars
add that claim to the first one's, which is about to lapse. It needs an answer to outlive its sender's restart by the 4 s that a claim takes. The
questions now time out sooner. That is an assumption about time, and the model states it.

## Two lost disks got a floor too, and that was wrong

At first a majority of claims was enough. Chaos seed 0 and simulation seed 113 then raised all history, and restated open alerts, beside a whole replica.
In both, `kill-donor` killed a node seconds after it had caught up, and emptied another. The `blank` mark goes only up to 2 s after a catch-up, which is
the likely reason that the first node claimed a loss. Now every replica must claim, so two lost disks get no floor, and the race above cannot occur. The model is of that case.

Receivers were also told twice after a restore of all nodes, once for the restore and once for its floor. Such a floor now tells nobody.

Seed 9104 with `--fault restore-all` then told nothing twice, but **failed** on 21 refused reads of history. Under a floor, missed windows are refused until they are
filled in, and the nodes had already called themselves caught up. They no longer do.

## A false "data may be lost"

That late mark also raised a false note: a node that was killed within 2 s of its catch-up came back as blank, and made a majority with the next lost disk. The mark now goes, and its folder is synced,
before the replica counts as caught up. A test of that story fails without the change. A restored disk was also blank until it had a window from after its restore, which can take as long as a window. A second mark now ends that.

One case remains, by reading. A survivor that saw a plain old copy start, and never heard that it had caught up, counts it with the next lost disk.

## Slow windows after `restore-all`

A tester once saw windows take 17 to 22 s there, with `--gateways 12 --window 4 --cells 2 --seed 9104`. In the whole simulation, where cores are free, the same site and faults resume in 7 s.
In a live run on saturated cores, the nodes had their floor and had caught up 10 s after the restore. Their read processes, which have a lower priority, first answered after 12 to 14 s, so windows that closed in the outage were read up to 22 s late.
Live ones took up to 7 s. That fits the report, but its record was not kept. The run **failed** otherwise, on one read of 15.6 s beside an emptied disk.

## An edit before the floor

The folder needs the floor's edit, or a second loss repeats its versions. At first `apply` failed without it only if it had nothing else to do, and beside a change it printed a note and exited 0.
Three restored registrars refuse every change until all have started, so that took a fourth replica that was away, or nodes that needed over 20 s. Now such a change is refused before it is made.
A change of nodes is still made, since the floor may wait for a replacement, and then `apply` exits 2 too. Both go by one look at the nodes, so the second look, and the race between the two, are gone.
The test first had 40 gateways, and failed once on a single core, where a third node did not answer in time and was named too.

That refusal **failed** `test_a_retired_node_hands_its_history_over` in the full suite. A recut's new cell had a node that was yet to start, and its other replicas could not tell whether they had lost anything
until they heard it. The old note had been false there too. A replica that was blank before its cell began now claims nothing. A new site's first cells still wait to hear every replica.

## A replica that never returns

A tester (a model) restored three nodes of four, and gave up the fourth with `apply --lost`. Its cell got no floor, and an exact version 1 came back as a partial version 1.
A lost node and an heir both counted as having lost nothing, and every replica must claim. A spare that took the seat by itself did the same.

| Option | Trouble |
|---|---|
| Refuse `--lost` until the floor is made | A spare needs no command |
| Leave that seat out of the claims | The heir and the earlier claimant could vote on windows that the later one then floors |
| **A given-up seat is silent until it has an heir, and the heir claims if both others do** | Built. The heir is then the model's replica on an empty disk |

An heir that hears one peer with no claim makes none, so an ordinary move pins nothing. Nor does one that takes over from a running node, which has the history.

## Cost

Missed windows are filled in about 5 s later. A planned move of all nodes through backups
raises the versions too, since the nodes cannot tell it from a loss.

`vicinal chaos` has such a move, `restore-all`. Its checks now take the floor off every version, and check what readers were shown for going back.

## Not covered

- Two disks that are emptied beside a survivor. `vicinal rebuild` gives those a floor.
- Plain copies of old disks, and empty ones in the operator's own folder. Nothing on them shows the loss.
- A second loss that also takes the first one's edit, with `apply --accept-loss`. It gets the same floor again.
