# Check of the start read, late edits and loss notes

By a model tester who did not write the change. It covers G6, 10.3 and 10.7, from commit 5898253, and took about 35 minutes on
three busy cores. The fixes below are the tester's own, and nobody else has read them.

## Found and fixed

| Finding | Fix | Test |
|---|---|---|
| One gateway with a wrong plan number held up every `mute`, and `time accept` | They heed the word only while nodes wait too | `test_one_gateways_word_holds_up_no_mute` |
| Its word outlasted its revocation, so `status`, `apply` and a lone node stayed stuck | The word ends with the token | `test_a_gateways_word_ends_with_its_token_and_no_others_does` |
| Three plain copies went on publishing without a lost change. 0.3.3 stopped for a recut | They stop once two gateways name it and no registrar has it | `test_an_old_copy_of_the_folder_cannot_give_a_lost_edits_number_to_another` |
| "Data may be lost" after three disks were replaced in turn, the last by a plain copy | A peer that had caught up before this boot has lost nothing | `test_nor_are_they_to_a_replica_whose_old_copy_remembers_its_peers_former_disks` |
| A node that lacked a recut sought a gateway's last report in the ended cell, which could raise the same note. Found by reading, and not seen on three real nodes | It looks once it has the plan | `test_a_node_with_peers_looks_for_a_lost_report_only_once_it_has_the_gateways_plan` |
| A second `apply` that confirmed a late edit did not print its first sure window | It does | `test_an_edit_that_misses_a_registrar_fails_and_is_a_problem_until_that_has_it` |
| `apply` gave up on a node after 3 s | It waits 10 s. `mute` still waits 3 s | `test_a_change_waits_for_a_node_that_is_slow_to_take_its_call` |
| The checker excused refusals in any window that lacked an added sensor, however late | Only in one that began before `apply` succeeded. A later one is a violation, even if its reports were acknowledged | Three tests beside `broken_by_a_late_edit` in `test_checker.py` |

Each of the first seven tests was seen to fail without its fix.

**The resumed node.** After a pause of about 8 s, up to 72 connections wait in its queue, and the operator's joins the end. In 23 trials on busy cores
its first answer took up to 2.6 s, and its peers' at most 0.14 s. None passed 3 s, so this is the likely cause and not a reproduction.
The three other failures of `test_recuts.py` were no flakes: they awaited an old message and an old exit code, and had been mended.

## Scripts

Of `operator/`, without `second-release-*`, and `scheduled-recut-ties-healthy-cell-to-first-cell`, `one-gateways-plan-number-stops-nodes` and
`cut-off-node-refuses-good-reports`, 30 of 32 passed at 5898253. `upgrade-step-8-recut-does-nothing` and `upgraded-gateway-never-learns-changed-range`
were inconclusive, as their sites did not start. They passed at da2ced1, two at a time.

The first run had two faults of the tester's. `PYTHONPATH` gave the old command the new code, and for three minutes about ten sites shared the
three cores, so that a node took 20 s to start. In those minutes three live tests timed out as they set up, and passed later. So did this fail:
`vicinal chaos --gateways 16 --minutes 5 --window 5 --seed 61 --fault blackout-in-edit`, with 24 missed deadlines, and nothing lost or wrong.

| Script that pins a dropped rule | Replaced by |
|---|---|
| `export-omits-new-sensors` (not run) | `test_an_edit_is_refused_while_a_registrar_is_away_but_a_mute_and_a_rule_are_not` |

## Real nodes

- **Upgrade.** A site that c7dd648 ran and edited, with two of four gateways left behind. Two nodes published after 11 s, and after 10 to 12 s
  from a power cut with each node down in turn. None needed a command.
- **Single disks.** After a recut, each node in turn got a copy from before it, and then an empty disk. `status` exited 0 each time. No row was missing
  or wrong. Three of 428 were not exact, on the two gateways that had been restarted.
- **A late edit.** All nodes were killed as one accepted it. The gateway kept the refused reports, `status` named the sensor, its other sensors
  were exact in all 25 windows, and the added one was exact from before the printed window.
- **All disks** emptied, and then copied: 503 until `apply`, an old folder refused, and the edit in force afterwards.
- **A false plan number:** `mute` works, `apply` names the gateway, and revoking it clears all.
- **A retraction** in `test_clocks.py` logged no loss.
- **Chaos,** the author's run of seed 61, once, with all the fixes and the narrower check: 15 faults and no violation. It had 18 reports refused for a
  late edit, after the same blackout as the run that had failed.

## Tests read

`test_start_read.py`, `test_recuts.py`, and the changes to `test_apply.py`, `test_lone.py`, `test_rejoin.py`, `test_plan_authority.py`,
`test_recovery.py`, the checker and the faults. The test of late edits now shows that a refused report's other sensors count.

- `check_it_counts_again` allows only the note of a lone node's own cell, after its disk was really lost. That is right. `test_lone.py` demands the note,
  but could hold its gateways before any had a receipt. It now waits for them.
- Two replacements are still weaker than 0.3.3. One gateway's unsigned word stops a site's only node until it is revoked. And a lone node on a plain copy
  is stopped only by a gateway that knows a later change. The design gives up both signatures and disk names.

## Not checked

The memory of 10.7, and the Spin model, were not measured again. Gateways were fed by datagrams only.
