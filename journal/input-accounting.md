# Input is counted, or refused by name

## The problem

Model testers found five ways to get 202 for a reading that was never published, and two in which an old message
became a new, exact reading. And `status` called a site healthy while its gateways dropped every message.

The choices below were argued and then run against the testers' scripts. They were not raced.

## What is network business

A missing port was taken to mean "not an uplink", but a webhook's filter drops the port too. Now values always count.
A message without them is passed over only if it has no port and no bytes, and has a field that only an event or an
unfiltered uplink has. A filter that keeps `f_cnt` and drops the port, the bytes and the values still looks like port 0.

## A counter that restarts

A frame that returns under a new stamp, and a restarted device's equal frame, are the same bytes.

| Option | Trouble |
|---|---|
| Go by `deduplicationId` | The server gives a returning frame a new one, so it would count twice |
| Never match counter 0 | A first frame that returns counts twice, in silence |
| Name every return | True repeats get 422, and a sound site is unhealthy |
| **Count once a counter has been used for other bytes, and name the doubtful ones until then** | The first equal frame is still left out, with a 422 |

In the tester's run of 21, 21, 22, 21, 22, 22, four readings vanished. Now five count, and the second is named.
`deduplicate = false` counts all six.

## A kind that no path finds

A device may send its kinds in turns, so a missing kind is no fault. Nor is an unread number, as most uplinks have a
battery's level. Refusing either alone would answer 422 to sound devices for ever. The rule joins them: a kind is missing,
beside a number that has only come since that kind was last found. It catches a mistyped path and a field that new firmware
renames. Its cost is one false 422 after a start, for a device that sends in turns with an unusual extra field. The problem
in `status` is taken back when the kind comes. Names of other quantities, such as a pressure or a position, are passed
over like a battery's. Matching names by likeness alone was rejected, since `dust` is not like `pm25`.

## Before a sensor was added

The kinds of all of a message's entries were pooled, so a listed present hid an unlisted past. Each entry is now judged
by its own time. A new gateway's first list also covered all earlier time. Refusing all before it would lose the backlog
of a sensor that moved there, which the nodes accept. So its file names the sensors that came to the site with it.

## Bridges

A bridge republishes its queue, and the far broker's retained messages, as new PUBLISH packets. MQTT has no field for a
message's first time. So a queued message and a live one are the same bytes at the same moment, and no subscriber can tell
them apart from the message alone.

| Option | Trouble |
|---|---|
| MQTT 5's Retain As Published | It flags the live messages of every device that retains, so all of those would be withheld. It does nothing for a queue |
| The same, only for a payload that repeats | A steady value from a device that retains would be withheld, on sites with no bridge |
| Withhold every undated message | The simplest SenML device would publish nothing by default |
| **Follow the state that Mosquitto publishes when a bridge connects** | Other bridges are not seen. Any bridge's return puts all undated messages of that broker in doubt, for 2 to 30 s |

Mosquitto publishes the state before the replay, whichever side calls, as a test with two real brokers shows. The setting
`undated` states the rest. Some brokers are said to hang up on a subscription that they do not allow, so after two such
ends the gateway stops asking.

A model tester then showed a dead sensor exact again behind a bridge with `notifications false`. The first retained message
must count, as it is a live device's. But a bridge's copy always has the bytes of the retained message that this broker
already holds. So the gateway subscribes to a topic that falls silent, which brings that message under MQTT 3.1.1 too, and
takes the same bytes for a copy. The second row's trouble is avoided by going by the device's pace: only a message after
one and a half usual gaps is doubted, and two more at the usual gap end the doubt. Copies are dropped with a notice and not
withheld, or one lost message of a device that retains would make the site unhealthy.

A queue has no such mark. One queued message is the same bytes as a slow device's live one, so the only safe default is to
withhold all, and the manual's first example would publish nothing. Withholding the rest of a burst was rejected too: the
first message would still count, and alone it would make the window exact.

## What makes a site unhealthy

A notice lasts ten minutes and says many harmless things, so losses have their own field. The hour runs from when a node
has heard, or a loss in a long outage would never show. A stranger that has since been listed is no loss, or every sensor
that is switched on before `apply` would cost an hour of ill health. A wrong token is only a notice, or anyone could make
the site unhealthy. The counts are in memory, so a restart clears them.

## Cost

Parsing a SenML pack of 50 readings went from 1.1 ms to 1.8 ms, and a ChirpStack uplink from 85 µs to 150 µs (processor
time of `Receiver.parse`, three alternating runs on a busy machine). It was not tuned.

## Tests that changed

| Test | Now |
|---|---|
| `test_payloads.py::test_chirpstack` | With `history` off, it asserts no reading and that the array is named, in place of the words "none of its kinds" |
| `test_terms.py::test_a_name_means_what_it_did_in_the_window_of_its_reading` | It also asserts that a kind from before it was added is named |
| `test_terms.py::test_a_message_with_a_kind_that_its_device_may_have_been_given_is_marked_to_be_held` | It asserts the name, in place of a flag |
| `test_intake.py::test_a_frame_is_known_again_after_a_power_cut` | The same, by the new method |

The new ones are in `tests/gateway/test_refusals.py` and `test_inputs.py`.
