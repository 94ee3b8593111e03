# A running mean was taken for the final one

- **Found by:** A model tester, at 6b1589bf. 4dece0a has it too.
- **How it showed:** On a site whose period was as long as the mean's, a poller's running mean of 10 was exact, and the final 40 was refused. So it was on any site after a reboot with no uplink.
- **Cause:** The test for a period's end used the time at which the mean is filed, which is one period of the site earlier. An unproved clock took every mean, and nothing looked again once it was proved.
- **Fix:** The period's own end counts, less the sixtieth that a stamp may be off, where the site's period allowed that before. A mean that an unproved clock finds running waits in the queue, as one does for the disk, until the nodes have judged that clock or it ends.
- **Found on the way:** A waiting message could be resumed just as its clock was set, and was then filed under the new one. The clock is now looked at first.
- **Not chosen:** No tolerance. A sensor whose clock is a few seconds fast would lose every mean over MQTT.
- **Cost:** On a site with a long period, a sender that is early by over a sixtieth of its period and 3 s is now refused, as on other sites. A mean that waits gets 202 after 2 s, and is named if it is refused later. If that clock is never judged, as after a second reboot, the mean counts.
- **Test:** `tests/partners/test_readings.py`: `test_a_running_mean_is_refused_though_the_sites_period_is_as_long`, and the two after it.
- **Scripts:** `running-mean-is-taken-for-the-final-one.py` and `unproved-clock-takes-an-unended-mean.py`.
- **Then:** A second tester polled for hours with no uplink. The waiting means filled the queue, and the broker dropped other sensors' readings. Now only a period's latest value waits, and none once 2,000 do or the queue is half full (`test_means_that_wait_for_a_clocks_verdict_never_fill_the_queue`, `waiting-means-block-other-sensors.py`).
- **Still open:** A running mean counts if its clock ends before any node has judged it, or if it has no room to wait. That clock may have been slow, and the mean final, so refusing it could lose it.
- **Then:** A third tester's burst of polls reached that limit before the earlier values had left. With no room, a period's further value is now refused (`test_no_running_mean_of_a_burst_counts`).
- **Then:** A mean that came before its period's end now gives way to one that comes after, and is kept in `uncounted.csv`. The nodes needed no change, since
  they already take the report with the higher `received_counts`. The arrival is spooled from level 4 on, in sheets of format 5. Where no later value comes, the inputs are those of a
  fast sender or a slow clock, and two tests show that in place of the expected failures. In a window with several means, two early values leave the row partial even after the final one.
