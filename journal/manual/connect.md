# Detail behind docs/connect.md

These passages give in full what [the manual's page](../../docs/connect.md) shortens or leaves out.

## 1. List the sensors

The position may also be in `lon` and `lat`, and the list may be GeoJSON. For other column names, give `init` the
options `--id`, `--gateway`, `--district`, `--kind`, `--lat` and `--lon`. For text that is not UTF-8, give `--encoding`.

## Payloads

| `format` | Device | Time | Values |
|---|---|---|---|
| `senml`, the default | `bn` + `n`: the id, or `ID/KIND` if it has several kinds | `bt` + `t`, or arrival | `bv` + `v`, converted from units such as `K` and `Bspl` |
| `chirpstack` (v4) | `deviceInfo.devEui` or `.deviceName` | `time` | `object` |
| `tts` (The Things Stack v3) | `end_device_ids.device_id` or `.dev_eui` | `uplink_message.received_at` | `uplink_message.decoded_payload` |
| `sensor.community` | `esp8266id` | Arrival | The usual dust, climate and noise sensors in `sensordatavalues` |
| `ecowitt`, `wunderground` | `PASSKEY`; `ID` | `dateutc`, which may be `now` | `tempf`, `humidity`, and `pm25_ch1` or `AqPM2.5` |
| `json` | `id` | `time`, a field such as `timestamp` or `ts`, or arrival | The message itself |

Outside SenML, a value has its kind's name, as in `{"id": "quay-1", "pm25": 8}`, or `pm2_5`. Older values may come in a `history` array, each with a
`timestamp`. A time is Unix time, in seconds to nanoseconds, or ISO 8601. EUIs, MAC addresses and `tts` ids match in either case.

Map other layouts with paths: keys or array places, joined by dots. `values` may be an array such as `[{"name": "pm25", "value": 8}]`. A bare number's field ends its topic, as in `…/temperature/state`.

### Units and times

A field's number, times `scale` plus `offset`, is in its [`unit`](../../docs/recordings.md#units). Any of the three overrules the message, except SenML's `u`.
`fields.temperature.unit = "°F"`, with no `kind`, keeps the other default names.

| Sign | Setting |
|---|---|
| Any hint of another unit, such as `"metric": false`, `"unit": 2` or the name `o3` | `unit` |
| A time that cannot be read, doubts the arrival, or disagrees with another by over a minute and a period | `time` or `history_time` |
| An `age` of over a minute and a period, which nothing subtracts | `time` |
| A time with no zone, unless it is UTC's present | `time_zone` |
| A PM value of −1 | `missing = [-1]` in its field, or `[]` |

In SenML, a path is an unknown label or the end of a record's name, and `time = "t"` reads a `t` or `bt` that is text. HTTP then gets 422. MQTT messages wait in `DATA/unsettled/`, up to 256 MiB and `lateness_days`, and the site is unhealthy. Restart with the setting, and each counts once; or delete the folder.
A local time that a clock change leaves in doubt is [withheld](../../docs/gateway.md#releasing-withheld-reports), or gets 422.

### Changing the settings

Gateways read this file when they start. Renewed certificates apply to the next connection.
After a change of topic, or when sources are renamed, split or merged, the gateway also reads its former session on that broker, until the new one gives a reading and the broker's queue is empty. That queue is
read by the settings of its time, and any other message by those of the latest topic that matches it. Each counts once.
If other settings may have counted a message as another value or time, it is named and not counted. Unless it was retained, its readings go to `uncounted.csv`.

`vicinal gateway --mqtt URL` overrides the `url`. Many devices on one topic belong on [hubs](../../docs/hubs.md). A gateway on a shared topic silently
ignores others' sensors. Set `shared = false` to be told of them, or `true` never to be. `shared = true` also
serves an HTTP sender that posts all devices to every gateway. A leading `$share/GROUP/` or `$queue/` is left out, with a notice, since the
broker would give each message to only one gateway.

### What yields no reading

Whatever a listed device sends that yields no reading is named, in a notice and in HTTP's 422. It spoils no other reading. If one was lost,
`vicinal status` is also unhealthy for an hour.

| What came | 422 | Unhealthy |
|---|---|---|
| A value that is no number, out of range, badly dated, or labelled as another quantity | Yes | Yes |
| A kind's field that nothing reads, at any depth | Yes | If it is in an array, or has a time |
| An uplink with no decoded values, or a message that cannot be parsed | Yes | Yes, unless it has no digit, such as `online` |
| A number that nothing reads, while one of the device's kinds is missing, as after a mistyped path | Yes | Until that kind comes |
| An unlisted sensor | Yes, unless `shared` | Until it is listed, and never if `shared` |
| A reading from before its sensor was added, or after it was retired | Yes | No |
| A message with only `null`, text or a battery's level, or a simulated one | Yes | No |
| A kind that the list does not give the device, beside those that it does | Only in SenML | No |
| A repeat, a join, a status event or an uplink on port 0. These raise no notice | No | No |

A LoRaWAN frame of one session that returns within an hour under a new time counts once. A device whose frame counter
restarts sends equal frames whenever its values are equal. The gateway counts them all once it has seen a counter used
for other bytes. Until then it names each that it leaves out. For such devices, set `deduplicate = false`.

### Whose clock

Add `stamped_by = "sensor"` to an input's table if the devices or a network server give the times, or `"gateway"` if a
program on the gateway's machine does. The gateway then mends [an error of its clock](../../docs/gateway.md#clocks) without you. If
messages take over 3 s to come, give the seconds as `delay_s`.

### Messages with no time

These are dated by their arrival, unless they may have waited. A bridge between two brokers passes on its queue and old
retained messages in just the form of live ones, so `undated` says what the gateway may assume:

| `undated` | A message with no time is dated by its arrival |
|---|---|
| `"check"`, the default | Unless the gateway sees that it may have waited. That includes the time after any Mosquitto bridge connects, until 2 s pass with no message, or for 30 s and then while messages come 1.5 times as fast as before the bridge was lost |
| `"live"` | The same, without regard to bridges. It says that none lies between the devices and the broker |
| `"withhold"` | Never |

A message that waited still counts if all its possible times lie in one window, as when the gateway is stopped and started
within it. Any other is [withheld](../../docs/gateway.md#releasing-withheld-reports), as is all that was queued during a crash or a
reboot. `vicinal release --all --period NAME --discard` gives up that period on every gateway that lists it.

With `"check"`, the gateway also asks the broker for the retained message of a topic that has been silent for one and a
half of its usual or [stated](../../docs/partners.md) gaps. If the same bytes then come, they are dropped as a copy if a bridge has just connected, and otherwise withheld. So if a
device really repeats its retained message after a silence or the gateway's start, it counts again from its third
message, or from its first new value.

## HTTP

The answer waits up to 2 s for a backlog to be filed. A conflict, or a reading whose window has
[left the disk](../../docs/gateway.md#the-spool), raises only a notice if it is found later.

## Several sources

Any source may send readings of any of its gateway's sensors, and one that comes by two counts once. So give a
[partner](../../docs/partners.md) a gateway of its own. A bundle has only its own gateway's sources and their secrets.
A gateway of 0.3.3 or earlier does not start if it has any.

## What is confirmed

A gateway answers 202 or 422 only once the readings are on its disk, and acknowledges a QoS 1 message only once they are there or on the nodes' disks. While its queue is
full, the broker keeps the rest. A message that comes twice counts once. On a full disk it uses 1 MiB that it has set aside, and reuses that as the nodes take
its reports.

If the disk takes nothing at all, HTTP gets 503. MQTT readings are still published, and their messages are acknowledged
once the nodes have them, which takes up to two windows. If the gateway stops meanwhile, they count toward the broker's
limit of queued messages.

A broker sends only so many messages without an acknowledgement (20 in Mosquitto), and drops what then overflows its
queue. So if the disk fails, or keeps the broker at that limit for a second, the gateway raises a notice and connects
again by MQTT 5, to ask for 16,384. Mosquitto grants that. With a broker that does not, raise its limit or send packs.

It takes a sync for each message, unless several come at once, and each sync writes a block to the flash. With 50
sensors that read every second, a gateway wrote 0.1 GB a day for datagrams, 0.6 GB for one pack a second, and 18 GB for
a message from each sensor (`write_bytes` in `/proc/PID/io` over 30 s, on ext4). So send fast sensors in packs, or at
QoS 0.

## What can be lost

- A retained message with no absolute time is dropped. A queued or redelivered one is
  [withheld](../../docs/gateway.md#releasing-withheld-reports), since its age is unknown.
- An undated message that a stalled link or broker, or a paused gateway, held up is withheld too, if it may be from an earlier
  window. It is allowed 3.5 s before the period in which it came, or up to 12.5 s for long periods. To bound that delay, the
  gateway probes the broker about every second.
- While a gateway is down, the broker keeps its QoS 1 messages, up to the broker's limit (1,000 in Mosquitto). QoS 0
  messages, the default of ChirpStack and The Things Stack, are lost. On a topic that gateways share, all their messages count toward that limit.
- If that queue was full, or the broker has lost a session that brought QoS 1 messages, `vicinal status` is unhealthy for an hour.

Let each gateway write and read `vicinal/marks/#`, also under a second client id that begins with `vicmark`. It sends itself *marks* there, about one a
second on a busy topic. One that comes back shows that the queue is read, and one that does not shows an overflow. A gateway whose topic would match them,
such as `#`, uses `$vicinal/marks/#`, which Mosquitto hides from wildcards and RabbitMQ does not.

Without marks, only a queue of 1,000 to 2,000 messages is taken to have overflowed. Undated messages are then withheld for a few seconds after
each connection. At over about four messages a second, they count, and a former topic's queue is read, only if the broker allows many in flight by MQTT 5, as Mosquitto does and RabbitMQ does not. A notice says so.

## Wear on the flash

Each sync wears the flash. With 50 sensors that read every second, a gateway wrote 18 GB a day for a message from each, and 0.6 GB for one message with all (`write_bytes` in `/proc/PID/io`, on ext4).
So send fast sensors together, or at QoS 0.
