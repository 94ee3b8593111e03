# Units and times: the fixes, and ordinary inputs

By a second model tester, who wrote neither f0fc45c9 nor 46e7e354. Its own fixes, to ages, AM and PM, countries' times, SenML times as text and other quantities' units, have no second reader.

## Changed tests, all in f0fc45c9

| Test | Change | Verdict |
|---|---|---|
| `gateway/test_declared.py` | A first message at the second of two equal local times is withheld | Justified: it is the same input as one that is an hour late. A new test shows that a device which keeps sending is dated rightly |
| `gateway/test_shapes.py` | The messages also have a `measured_at` that varies | Stricter |
| `recording/test_quantities.py` | 41 under a title with `Kelvin Way` is read as °C | Justified: 41 K is outside the kind's range, and a file whose values are mostly over 50 is still refused |
| `gateway/pole.py`, and the fixture of `test_unsettled.py` | The rig follows a rename, and the fixture's own sync is gone | Justified, and stricter. Without the sync in `write_atomic`, 7 of that file's 20 tests fail. The rig still takes a rename itself for durable, so it would not see a folder's missing sync |

## Ordinary inputs, against ec1130d2

The payloads and most files were written from memory, so their forms are model-labelled.

- 222 messages: the old manual's examples, Zigbee2MQTT, Tasmota, Shelly, WeeWX, NGSI, ChirpStack, The Things Stack, SenML and others, some with awkward tags.
  They went to real gateways of each release by MQTT and HTTP. None gave another value than before.
- Those that now wait have a screen's °F, a field `o3`, an age beyond the site's period, or a tag, topic or profile with `AQI`, `ppm`, `ppb`, `F`, `Imperial` or a number under `unit` or `unit_id`.
- 88 imports, eight of them of real files, give the same recordings as before.
- Three kinds of sound input [were held back](../bugs/other-quantities-units-hold-back-sound-readings.md), and no longer are.

## Left as it is

`envelope.timestamp` beside `time` has the same structure as `modem.timestamp` or `gps.time`, which ordinary messages have. To hold one back would hold back the others.
