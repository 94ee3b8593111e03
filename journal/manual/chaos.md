# Detail behind docs/chaos.md

These passages give in full what [the manual's page](../../docs/chaos.md) shortens or leaves out.

The `verdict` is `pass` (exit code 0), `fail` (1), or `inconclusive` (3) if the record shows too little. `--json` also
prints `faults`, `violations`, `wait_max_s`, `alert_delay_max_s`, `coverage`, `kinds` and `evidence`. A machine that stalls can fail
a run, and `stall_s_max` and `sync_s_max` show that.

| Option | Meaning |
|---|---|
| `--fault KIND` | Only this kind. It may be repeated |
| `--nodes`, `--cells` | How many there are at the start, by default 3 and 1 |
| `--zones`, `--spares N` | Three zones; N more nodes, which replace one after 20 s. The faults of healing imply them |
| `--mixed` | Adds [partners' sensors](../../docs/partners.md): evidence, slow members, humidity terms, and means that are posted late and twice. A mean that a gateway confirmed must be in its hour, once. Also adds a [heat plan](../../docs/heat.md), whose kinds are checked like any other. Its alerts must open and end on time, and keep their hours and advice |
| `--recuts` | Every fourth step adds or retires nodes, or recuts the city |
| `--window`, `--reads` | The seconds in a window, and recorded reads a second |
| `--keep DIR` | Keeps the site, with `data/logs` and `data/records` |
| `--upgrade-from COMMAND` | The `vicinal` of the level before, on which the nodes begin. It goes with `--fault upgrade` |
| `--node-command` | Runs another program as the node. Add `--history 0` if its store differs |

Beside the guarantees, it checks that exact results equal the truth, live sensors are not estimated, nodes catch up
within 90 s, and the change feed misses nothing. It runs the alert rules itself. Every warning and alert must reach a
webhook and a stand-in for Alertmanager within 15 s, or 30 s after a majority returns. A spell that lay wholly in
missed windows may wait until 30 s after the last node is back, which is a known issue. Each step must come under
one key, all-clears must follow, corrections must agree with the final results, and three broken sensors must raise only
a notice. A report must be acknowledged within 60 s of the time for which its gateway can reach a majority. It does not
check CAP, mutes, hand-overs, or a change of a calibration or a role.

## Hubs

```sh
vicinal chaos --devices 50000 --minutes 10
```

This runs a country with two hubs and Mosquitto, or the broker of `--broker mqtt://HOST:PORT`. Devices send every 2 to 60 s, by MQTT and HTTP, with and without a time, and some messages come
late or twice. Each hub gets `hub-kill`, `hub-wipe`, `hub-pause` and `hub-cut` from its twin, and each node `kill`, `wipe` and `pause`, while devices are added, moved and retired.
With `--recuts`, every other change cuts new cells. Only if named: `blackout` of all nodes, and `restore-all` from backups that lack the last windows, which hubs must then send again.
Every confirmed reading must count once, in a window that fits its time, and every window must be readable within 15 s. It does not check bounds, versions or alerts.

## Faults

- Processes: `kill`, `stop`, `pause`, `kill-child`, `pause-part`, `slow-node`, `kill-in-catch-up`, `kill-in-backlog`,
  `kill-gateways`.
- Network: `partition`, `isolate`, `one-way`, `cut-link`, `cut-gateways`, `lossy-links`, `slow-links`, `duplicates`,
  `storm`. Only if named: `block-datagrams`, `block-some-datagrams`, `rough-datagrams` (lost, repeated, reordered and replayed, through a NAT that rebinds),
  and `replay-datagrams`, which adds restarts on old disks.
- Disks: `empty-disk`, `old-disk`, `forgetful-disk`, `damage`, `slow-disk`, `full-disk`, `restore`.
- Clocks: `node-clock`, `boot-with-wrong-clock`, `gateway-clocks`, `clocks-jump`.
- Changes: `edit`, `edit-one-down`, `add-nodes`, `retire-node`, `recut`, `kill-in-change`.
- Healing: `zone` kills, pauses or cuts off a zone. `replace` destroys a node, and once that is replaced, a second replica's
  disk. `replaced-returns` brings a replaced node back, beside a survivor on a disk from before. The other nodes must answer
  every read after 5 s. In `replace-unwritable`, `heir-fails` and `no-disk-writes`, one node, an heir or all cannot write.
- Grey failures, with `--grey` or if named: `failed-disk`, `hung-disk`, `crawling-disk`, `crawling-disks`, `starved-node`, `packet-loss`, `flapping-link`,
  `narrow-link`, `distant-node` and `dead-link`. `status` must name [the cause](../../docs/monitoring.md#causes) of 95% within 30 s, and call no node down.
  `backlog-on-narrow-links` and `restart-on-narrow-links` run on the least bandwidth. These links are shaped packet by packet, which needs Linux with user namespaces.
- Planned restarts of each node in turn, gated by `/safe-to-stop`: `roll`, `reimage` onto empty disks, and `upgrade`, which
  also takes one node back and forward, and finishes. They strike only if named. Two nodes must then never refuse reads at
  once, and the webhook must get no message twice.
- The [archive](../../docs/archive.md), with `--archive` or if named: `store-down`, `store-slow`, `store-loses`, `store-spoils`, and
  `kill-in-eviction`, which kills a node after each step. They need `minio` on the PATH. Evicted history must read as before,
  or get 503 while the fault lasts.
- Loss of the majority: `split`, `lose-two`, `two-full-disks`, `slow-disks`, `kill-donor`, `stall`, `blackout`,
  `blackout-in-edit`, `boot-two-wrong-clocks`, `fast-clock-one-down`, `clocks-leap`, `restore-all`.

## Results

Four passed. In one of the others, three all-clears came a second late, and in one a window of noise that was just over its threshold got only a warning.
The cause of the latter is fixed. [The journal](../history-check.md#the-final-checks) has each run and its commit.

Those two seeds [passed their latest runs](../history-check.md#seeds-14001-and-14003-again). In between, one failed twice on an alert that was 2 s late, and
one on an error in the check. Both causes are fixed.

## Checks from outside

```sh
python -m verification.blackbox.faults DIR           # nine nodes are killed, paused, cut off, wiped and replaced
python -m verification.blackbox.overload DIR         # three nodes get 2% of the time, and then all of it
python -m verification.blackbox.upgrade 0.3.3 DIR    # or 0.1.0 or 0.2.0: the changelog's steps, under load
```

## Checks of the protocol

| Check | Command | Result |
|---|---|---|
| Exhaustive models in Spin, without clocks | `python -m verification.model` | No violation. Each removal of a rule is caught |
| The real protocol code on a simulated clock, network and disk | `python -m verification.simulation --schedules 1000` | No violation, with 12,570 faults |
| Edits, recuts and hand-overs, likewise | `python -m verification.simulation --changes --schedules 64` | No violation |
| Replacements and moves, likewise | `python -m verification.simulation --healing --schedules 56` | No violation |
| Rebuilding a cell from one survivor, likewise | `python -m verification.simulation --rebuilds --schedules 200` | No serial used twice, no read that goes back, and no report lost that was sent again |
| Clean stops with a replica down and disks swapped, likewise | `python -m verification.simulation --stops --schedules 500` | No violation, with 1,215 stops |
| Eviction, with a store that fails too | `python -m verification.simulation --eviction --schedules 160` | Every committed value stayed in a local file or a verified object, through 1,120 evictions |
| Clocks that are wrong together, and the operator's retractions, likewise | `python -m verification.simulation --clocks --schedules 300` | No acknowledged report unpublished, none misdated and no version fallen, with 600 faults |

Name models to search only those, and enlarge them with such as `--size RESTARTS=2`. In the simulation, `--mutants` checks that removing any rule is caught,
and `--first SEED --schedules 1` replays one schedule. [The journal](../rules-since-0.2.md) says what checks each
rule that has changed since 0.2.0.

## Results up to 0.4.0.dev2

Six runs of `vicinal chaos --gateways 800`, each on five cores, injected 320 faults. None lost an
acknowledged report, sent a result's version back or gave a wrong exact value. With a majority, the worst wait for a
window was 8.6 s.

Four passed. In one of the others, three all-clears came a second late, and in one a window of noise that was just over its threshold got only a warning.
The cause of the latter is fixed. Those two seeds [passed their latest runs](../history-check.md#seeds-14001-and-14003-again), after three more failures whose causes are fixed.

Ten [later runs](../history-check.md#mixed-fleets-again-and-fresh-seeds) had 425 faults, on four to six cores, which the six with `--mixed` saturated. They lost nothing either, but **nine failed**,
on late windows, reports or alerts. In one of those, a real noise got only a warning, and that cause is fixed.

On [sites with zones](../checks/healing.md), with nine nodes on two cores, all five seeds passed their latest run, with 307 faults.
The journal has the earlier runs, many of which failed.
