# Five waits for which a right clock and a wrong one look alike

A model wrote these arguments, and another checked them. It agrees that the first, second and fifth cannot be helped. In the third and fourth, only the harmless history
can be within the fault model, so waiting there is a choice to fail closed. Each keeps its expected failure, but for the fifth, which has a test beside its twin.

Each names two histories in which the deciding process has the same files, clocks and messages. Whatever ends the wait in the harmless one gives a wrong answer in the other.

**A link that always takes over 2.5 s.** A gateway sends at 100 by its clock, the node stamps 103, and the answer comes at 106. Either the clock is right and each journey took 3 s,
or it is 2.9 s behind and they took 0.1 and 5.9 s. More exchanges add nothing while the journeys stay the same. Sending in the second case files readings under a wrong time, and a gateway promises to
send only while its error is known to be under 2.5 s. The kernel's word that it is synchronised is no help, since a time server may be wrong. A link that is only sometimes slow already gets through.
(`tests/gateway/test_clock.py::test_a_right_clock_gets_its_reports_through_a_link_that_is_always_slow`)

**The nodes drift from one or two gateways.** Either all were right and a bad time server slews the nodes by 7 s, or all were 7 s off and a good one slews the nodes to the truth. Every clock, crystal
and message reads the same. Sending in the second case publishes exact results 7 s from their time, and moving them by 7 s does so in the first. Two gateways that agree would be
evidence, but weak: two crystals of one batch can drift alike. Three are promised.
(`tests/gateway/test_proof.py::test_a_right_clock_keeps_sending_while_the_nodes_drift`)

**Gateways that boot ahead while a replica restarts.** C is down, A and B say noon, and the gateways say one. Either the gateways are wrong, or it is one: A's machine was paused for an hour while
B and C published, and B has come back from a snapshot of noon, clock and disk. If B votes on the windows after noon, they get a second version 1. The second history has two wrong clocks, which is outside
the fault model, but the gateways are evidence of it, and nodes then fail closed. A gateway's last receipt would often tell the two apart, but not that of one which was off meanwhile.
(`tests/replication/test_recovery.py::test_with_one_replica_down_gateways_that_are_ahead_do_not_hold_back_a_restart`)

**One node is five minutes behind after a shutdown.** The clocks say that the site was down for 10, 10 and 5 minutes. Either the third is behind, or the other two booted ahead,
[as was seen](../bugs/fast-boot-clocks-publish-the-future-unconfirmed.md). Starting by the majority then publishes the future. Starting by the earliest would misdate windows in the first case, and let
one wrong clock set the site's time. The wait ends with the first gateway, and until then there is no reading to publish.
(`tests/replication/test_clock_waits.py::test_after_a_shutdown_one_clock_that_is_behind_does_not_make_the_nodes_wait_for_a_gateway`)

**All nodes boot ten minutes fast, and no gateway calls for 12 s.** That is just what they see after ten minutes without power, with every gateway still dead. They must then publish within 30 s, so that
`dark` is raised. Once gateways show the error, windows of the future have been served, and the newest window may go back only by the operator's recorded decision.
(`tests/replication/test_clock.py::test_nodes_that_all_boot_ahead_hear_the_same_as_after_a_shutdown_in_which_they_must_publish`)
