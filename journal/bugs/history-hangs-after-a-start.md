# Reads of history hung, and windows were late, after a start (partly open)

- **Found by:** `vicinal chaos`.
- **How it showed:** On busy cores, a restarted node gave no history in 8 s, or 503. Publishing once took 46.5 s to resume.
  See [the runs](../checks/healing.md).
- **Cause:** Workers spent over a second of CPU on imports at a low priority, and the first one for reads began only when a
  reader asked. Any wait of 0.2 s started a second, whose imports outranked the first one's jobs: on two starved cores, six
  of those took 8.5 s of CPU, and all real jobs 2.9 s. A peer whose worker was starting was given up, even if no other could
  answer. Each cell also spent up to a second on corrections before its first window.
- **Fix:** Workers start with the node, and lower their priority only once they are ready. `/readyz` waits for the first read
  worker. A second starts only if the first is getting CPU. A replica that is passed over goes on, and its answer counts if
  no other comes. Corrections wait until the model is loaded. Forking workers from a template was not built, since it adds a
  process to every node to save what is now spent once.
- **What is left:** On saturated cores, history still takes over 8 s, and nine restored nodes took up to 47.8 s to publish. Reads have the lowest
  priority on purpose. `tests/node/test_starved.py` still fails as expected with these fixes.
- **Runs of the test of rolls, on two cores:** One failed before the change to the second worker. After it, one passed, and one failed as its nodes took
  over a minute to start, probably since another program had those cores. CI therefore still gives such tests six cores each.
- **Cost:** Imports compete with catching up for about a second. After a start, a correction can come one window later.
- **Test:**
  `tests/node/test_reads.py::test_a_node_loads_its_code_at_full_priority_and_is_ready_only_with_a_worker_for_history`,
  `tests/api/test_service.py::test_a_second_worker_starts_only_if_the_first_is_getting_a_core` and
  `tests/api/test_borrowing.py::test_a_replica_that_was_passed_over_still_answers_if_no_other_can`.
  `tests/chaos/test_rolls.py` has its first lead-in and length again, and two tests of reads no longer wait for workers.
