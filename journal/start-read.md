# The start read

## The problem

A window keeps the configuration that it is first published under. An edit needed two of three nodes, so one node could
miss it and another lose its disk, and those two then published exact values without it, for good.

"Did I miss a change?" had five answers: `PlanCheck`, `EditCheck`, `LossFinder.emptied`, signatures that gateways carried,
and a lone node's ageing disk name. They used timers of 4 s and 60 s, and counted gateways. Each had been added after a model
tester broke the one before, and eight expected failures were left.

## Options

| Option | Result |
|---|---|
| Wait for gateways without limit | Tried before. It stops a site with one empty disk, or on one gateway's false word |
| An edit needs every replica, and gateways carry a signed edit number | Not built. It is the same as the last row on three nodes, but cannot survive a zone, and keeps gateways as witnesses |
| Fence edits, as recuts are | A power cut in an edit stops publishing. It is still a mutant of the simulation |
| The start read, where a blank node never counts itself | Argued only. One empty disk with a peer down would wait for the operator, inside the fault model, although the arithmetic shows that the sound peer has the edit |
| **The start read, where a quorum may include one blank node** | Built |

An edit that alters results is confirmed on W of the N registrars, and on two replicas of each cell that it changes. A node acts only
after it has read from R registrars, with W + R = N + 2. Both sides ask twice, and count one boot's answers. Paxos still chooses by a
majority, so nothing new can block: W only decides whether `apply` exits 0.

A quorum needs R answers, of which R − 1 are not known to be blank. So one lost disk waits for nothing, and nodes that are all blank
wait for `apply`.

**A second way to read.** With registrars alone, a healthy cell on other nodes could not restart while the first cell's rack was down.
Hearing all three replicas of each of its own cells is as safe, since two of them hold the edit. What is left: with two registrars down
*and* one of its own replicas down, a cell whose node restarts waits. Before, it went on after 4 s.

## A first start

Three empty disks on the first bundles are exactly a new site.

| Option | Trouble |
|---|---|
| A flag or command for the first start | A plain `init` must start by itself, and a flag ends up in the unit file |
| A mark in the bundle, removed at the first start | Bundles may be read-only, and are installed again with the machine |
| Wait for a gateway | Scripts wait for `/readyz` before they start any |
| **Presume it while the chain has one entry, until the first gateway says whether it has had a receipt** | A site that lost all disks, on bundles from before its first change, publishes until a gateway calls, if that takes over 4 s |

The first draft let any sound node end the presumption only by a quorum. On paper a gateway that had just been answered by one node then
stopped the others' first start, so a node that becomes sound nudges its peers, and any sound node will do while there is no change to lose.

## What gateways' word is still used for

The first build let it stop no node that has peers. A live test then showed a guard lost: an old copy beside an empty disk, with the third
node paused, published under an ended plan, where gateways' signatures had stopped them. That is two lost disks, but the evidence was there.
So a node that started blank heeds the word until it has heard every registrar, and marks its disk as lost again.

It is unsigned, so one gateway's word never stops a node that has peers and kept its disk. Two gateways' does, if every registrar, asked since,
lacks the change: all were then put back on plain copies. One gateway's word makes `status` unhealthy, stops a site's only node, and has
`apply` refuse a folder that lacks the number. `--accept-loss` overrides that, and nodes keep the number that was given up, or each
restart would ask again. A stolen gateway token can so hold up `apply` until it is revoked, which also ends its word. It holds up `mute` only
while nodes wait too. The message names the gateway.

## The first rules

The plan was to sign rules into each bundle. But the manual lets operators write `alerts.toml` on the nodes before the first start, and
ignoring those files would silently drop their alerts. Upgraded sites have no signed rules either. So the start read counts only peers with
the same settings. A node that is outvoted saves the registrars' and starts again, and with no majority they wait for `apply`.

A digest of the encoded settings was not enough: a default of `35` and a stored `35.0` are equal, so neither node would give way, and
neither would count the other. They are decoded once before hashing.

## Late edits

An edit that is accepted may already be chosen, so it cannot be called off when it is late. Rebuilding its windows under the new list
would mend that, and is possible now that exact results may be revised, but a block would have to be translated row by row. It was not
tried. Instead ingest looks up the list that a published window used, and refuses a report with readings of sensors that it lacks. It looks only
if the plan has had an edit of sensors and the window is already published, so live reports pay nothing. If the block was still in its vote,
or is a live one of another node's cell, the worker finds the readings and `status` names the sensor.

## Finding copied disks

"A replica holds a commit that both peers lack" was the first idea. It is also what one lost disk and one node that was down look like,
which loses nothing, so it would raise a lasting false alarm inside the fault model. A replica therefore saves what it has *seen* each peer
hold, every ten seconds, and reports two that come back with less. If no survivor saw it, gateways name their newest acknowledged window,
and a cell in which no replica had anything that new reports the loss.

## Evidence

`boot.pml`, with three disks lost in turn. Unlike the design's, it lets a registrar take a write before it has read, as the code does.

| Registrars | States, with no violation | Removals that fail |
|---|---|---|
| 3 | 2,952 | 4 of 4 |
| 4 | 140,344 | 4 of 4 |
| 5 | 765,444 | 4 of 4 |
| 6 | 32,612,601 | 4 of 4 |

The model has no recuts, first starts or second way to read. The simulation of changes has those, now on bundles without the authority's key.
It runs the real confirmation, and fails any window that is published without a confirmed edit. Confirming by a majority is a mutant, and is caught.
300 schedules had no violation, with 815 edits, 403 recuts and 151 handovers.

`vicinal chaos --gateways 16 --minutes 5 --window 5 --seed 61`, with the faults `edit-one-down`, `restore-all`, `restore` and
`blackout-in-edit`, failed once: 40 reports ended refused, most likely for a late edit. With the check changed as below, it passed, but had no
such refusal. A tester then made one on real nodes, and narrowed the change: see [the check](checks/start-read.md).

On a heavily loaded machine, a node that had just been resumed did not answer `apply` within 3 s, so `apply` now waits 10 s.
One failure there has no established cause, and did not recur: in the script
`status-healthy-on-readers-bundle-with-added-node-down`, four nodes once were not healthy within 40 s.

## Tests that pinned a dropped rule

`start` is `tests/node/test_start_read.py`.

| Gone or changed | Replaced by |
|---|---|
| `test_edit_check.py`: restored nodes wait for an edit that gateways know, for a stale gateway, for half of them, through a peer, for each cell's; both expected failures | `start::test_nodes_that_all_lost_their_disks_wait_for_the_operator_whatever_gateways_say`, `test_empty_disks_on_the_first_bundles_give_running_gateways_time_to_call` |
| `test_edit_check.py`: they come back after 4 s or a minute, or on a peer's word | Dropped. `start::test_they_need_no_gateway_to_know_it_after_a_restore_or_on_later_bundles` |
| `test_edit_check.py`: the operator's word outlasts a restart; nothing is stored or read meanwhile; registrars on empty disks | The first of those, `start::test_an_old_copy_of_the_folder_cannot_give_a_lost_edits_number_to_another`, `test_registrars_on_empty_disks_do_not_release_a_restored_cell` |
| `test_edit_check.py::test_a_node_in_the_operators_own_folder_does_not_wait` | `start::test_nodes_in_the_operators_own_folder_never_wait_for_apply` |
| `test_emptied.py::test_they_publish_nothing_until_the_node_that_has_the_edit_is_back` | `test_an_edit_that_a_node_has_missed_is_not_confirmed` and `test_they_publish_under_a_confirmed_edit_at_once_and_with_no_gateways_word` there, `start::test_an_edit_is_refused_while_a_registrar_is_away_but_a_mute_and_a_rule_are_not` |
| `test_emptied.py`: a block built before the edit was fetched | The same name. The edit now arrives during the build, since no node waits for it |
| `test_emptied.py`: a false edit; `test_plan_authority.py::test_a_gateway_stops_a_node_only_with_a_proof` | `start::test_a_gateway_that_names_a_false_edit_stops_no_node_that_has_heard_its_peers_but_is_named`. **Weaker:** an unsigned word now stops a site's only node, and three copied disks stop on two gateways' word, not on one signature |
| `test_plan_authority.py::test_a_gateway_does_not_confirm_a_lone_node_on_an_earlier_copy_of_its_disk`, `test_plan_check.py` | `start::test_a_gateway_is_enough_for_a_lone_node_on_a_bundle_only_if_it_kept_its_disk`, and the problem that `test_rejoin.py::check_it_counts_again` awaits. **Weaker:** a copy is found only by a gateway that knows a later change |
| `test_recovery.py`: two tests of `emptied` | `start::test_a_new_site_starts_on_any_two_nodes_with_no_command_and_no_gateway`, `test_one_lost_disk_with_a_peer_down_acts_at_once_and_has_the_edit` |
| `test_settings.py::test_nodes_whose_first_files_differ_judge_by_the_same_rules` | The same name in `start` |
| `test_edits.py::test_nodes_that_started_with_other_rules_say_so_until_apply` | `test_a_node_that_started_with_other_rules_takes_up_its_peers_and_says_so`, `start::test_if_all_their_first_files_differ_they_wait_for_the_operator` |
| `test_edits.py::test_sensors_are_added_moved_and_retired_with_a_node_down` | The same with `_as_it_begins`. The node dies just after `apply`, and a second edit is refused |
| `test_apply.py`: an edit that stalls as it is accepted | The same story checks the printed window. `test_ingest_handler.py::test_readings_that_a_late_edit_came_too_late_for_are_not_acknowledged` |
| `test_apply.py::test_an_edit_needs_only_the_first_cells_nodes` | Deleted: the limit is intended, and the test before it asserts the refusal |
| `test_apply.py::test_it_refuses_a_change_of_sensors_only_in_a_cell_that_it_cannot_reach` | Nodes that the operator cannot reach may now have fetched the edit by the time that `apply` ends |
| The fault `edit-one-down` | A registrar dies just after an edit, and a second one must be refused. Any other node is down throughout, as before |
| The fault `restore-all` | It runs `apply`. Nodes under faults no longer have the authority's key, so they wait as real ones do |
| The simulation's gateways carried proofs, and a mutant heeded them for edits | They carry bare numbers, and the mutant has every node heed those |
| `test_rejoin.py::check_it_counts_again` awaited no problem at all | The loss of a lone node's history is now reported, and is the only one allowed. `test_lone.py` asserts it |
| `test_recuts.py::test_nodes_that_missed_or_forgot_a_change_learn_it` | Only the text of the problem that it awaits |
| The checker's rule that no report ends refused | One may, only if it has readings of a sensor that is due in its window and has no row there, and the window began before `apply` succeeded. It is then held to all that a stored one is. `test_checker.py::test_a_report_may_be_refused_only_for_a_sensor_that_is_due_and_has_no_row` |
| The script `export-omits-new-sensors` | It edits sensors with a registrar away, which is now refused, so it is inconclusive. A node can no longer miss a confirmed edit unless it loses its disk, and it then serves nothing before its start read |
