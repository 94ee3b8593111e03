# A gateway that was taken back to 0.4.0.dev1 lost its log, and stopped reading MQTT

- **Found by:** A model tester's record, at 2c344b3a mixed with 4dece0a: 978 of 27,729 checks of confirmed readings failed.
- **How it showed:** The checks were 326 windows of one gateway's sensors, on each of three nodes. All lacked readings that had come by MQTT. The gateway had named
  "4244 damaged bytes" after a plain kill, and then seemed healthy.
- **Cause:** The harness picked a release at each start of a gateway, and so took this one back twice. See the trace.
- **Fix:** A record of the log has version 3 only if it needs `waited`, so 4dece0a reads the others. Any error in a task of the MQTT input now stops the gateway and is logged.
  This release had the same silent end, for a report of a later format.
- **Cost:** A gateway that meets such a report is down until it has a release that reads it. So is one of 4dece0a that meets it while it files its log.
- **Test:** `tests/gateway/test_going_back.py`.

## Trace

Times are seconds into the record. The magic of the log's records shows which release ran.

| Time | What happened to `g1_0` |
|---|---|
| 27 | It started on 4dece0a, after the new release. The 972 "damaged" bytes were records of version 3. No check failed for them |
| 138 | It started on the new release, and later spooled a report of format 6 for the window at 112 |
| 168.3 | It confirmed six readings, which only `messages/11.log` held at the kill a second later |
| 170 | It started on 4dece0a, which took that file's records for damage and deleted it. **Six windows each lost a reading** |
| 176.7 | A late reading came by MQTT for the window at 112. Reopening that raised `InputError`, since 4dece0a reads up to format 5. `Background` lets a task end with that error unlogged, so the task that handles messages ended |
| Later | The connection stayed up, and no message was taken or acknowledged. **That is the other 320 windows.** The broker kept them. HTTP and datagrams went on |

The gateway's counter of messages agrees: of the MQTT messages that came after the start, it parsed seven, and the last was the one at 176.7. The nodes lost nothing.

## Reproduction

One node, one gateway and Mosquitto, as processes. Post half of a window, wait for its report, post a second reading and kill the gateway. Start 4dece0a, and publish three
messages, the second for the half-filled window. Then start the new release again. Each case ran once.

| | Under 4dece0a | After going forward again |
|---|---|---|
| Before the fix | "292 damaged bytes", and two messages not taken | The second reading is lost; the messages count |
| After it | It exits with "the report has format 6" | All count |
| With no step back, before and after | | All count |

## What stays a limit

4dece0a cannot read reports of format 6, held messages of version 2 or log records of version 3. It also ignores `forgotten` and `sessions`, which other fixes rest on.
A gateway writes these before any node has told it the site's level, and the released code cannot be mended. Only nodes are promised a way back, but the manual's
"writes only what the old one reads" was untrue of gateways.

From level 4 on, [a gateway's folder has a level](../levels.md#a-gateways-folder), so the step back to 0.4.0.dev2 is safe or refused.
