# Packs, batched reads and installs on real processes

By a model tester who wrote none of them, from a90d572d to e217d127. Two or three sites shared three cores throughout. Its fix to `status` has had no second reader.

**No confirmed reading was lost or counted twice, no exact value was wrong, and no version went back.**

| Run | Result |
|---|---|
| Four nodes and eight gateways, with a ledger. 33 overlapping faults, 7 edits and recuts, repeats and conflicting values | 22,932 confirmed sensor windows counted. **It failed four checks.** Two reads of hours took over 20 s amid faults. Six got 503, "spans a change of plan and is being revised", up to 73 s after the last fault healed, while late data was still being applied. And five `overloaded` results were revised with no more readings, which that checker does not expect. The release before was not run beside it |
| Two upgrades from ec1130d2 under faults and edits, with one node going back and forward, and `--finish`. Half the gateways or more stayed old. The second had datagrams | Every check held, on 35,576 and 23,745 confirmed sensor windows |
| One replica down, and the others stopped cleanly in turn. Then all gateways were killed, and one node lost its disk as the third returned | The gap was refused, and later exact on every node. The same at level 3, with one node on ec1130d2 |
| `chaos --gateways 12 --window 4 --minutes 5 --cells 2 --seed 9104`, with leaps and retractions, restores, repeats, an empty disk and an edit | **It failed:** three windows took 17 to 22 s after the second `restore-all`. Two other sites were starting on its cores just then, but the cause is not traced. |
| The same site and seed on quieter cores, to look for that cause: only `--fault restore-all`, seven times in 80 s | No window took over 7.7 s. **But it failed another check:** five times, an alert that had been opened was opened again under its plain key. By reading, it had first been told under a `restored` key, so a receiver would page twice. The record was not kept, and the cause is not confirmed |
| 720 connections on two nodes: eager, pipelined, with origins, and hanging up. A kill, a pause and two recuts | 279,000 answers. None was another's, went back or had two values, and 92,827 exact ones were true. **4 of 141 probes lost their connection**, since 6,096 new ones were shed after 5 s. On plain HTTP, one whose client has left still takes a turn |
| pip from a folder and a git URL; with no compiler, an empty `CC`, and no headers; the gateway's package | All installed. 150 points were equal on nodes with and without the extension, and `status` named the one that lacked it. An unmatched quote in `CFLAGS` fails the build |

Only a tenth to a fifth of the ledgers' reports took the quick path, since their gateways often had backlogs or notices. A reader's token was not revoked under a crowd.

## `status` in a very large outage

With 12,000 gateways silent, as in a site whose gateways are yet to be installed, `vicinal status` took 100 s. It waited 90 s for `/v1/outages`, which was making the order of repair.
It now waits about 5 s, and lists the silent gateways without their outages. **The order itself is as slow as before**, and kept the read workers busy for minutes.

## Second readings

| Commit | Verdict |
|---|---|
| dfc8c5e5 | **As strict.** The test was wrong: `wait_max_s > 20` only shows that the stall struck, and it raced. With 23 s, the next window must wait that long. Recovery is still timed from the stall's true end, with a window more to catch up. It passed one run on busy cores |
| 45220855, `dark` | **Sound.** Told or never told, the messages are the same once no replica can say. The inputs are equal by the stand-in's construction |
| 45220855, the restore | **Sound as a twin, but it shows no limit.** The nodes say the same in both cases, and know once the store answers. It does not check that the harmless case stays quiet then. And `harmless[0] is False` pins going ahead unread, which must change if the nodes come to refuse |
| 74282d80, by reading | **As strict on losses and values, and looser on exactness.** `_has_gap` takes any window with fewer readings than the device's fullest for a gap. So it also excuses a needless `partial` where the period does not divide the window, or an undated reading lies on its edge. The mean must still be right |
