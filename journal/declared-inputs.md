# Inputs are declared, and doubt waits

## The problem

Guessing an input's units and times had caused 55 bugs. Each fix added a word to a list, and the rule for unknown objects was reversed twice.
A model reviewer then made up eleven statements of Fahrenheit, and six gave 41 °C for 41 °F. A user could not say that a field is in °C.
Every message also ran all the guesses, for hundreds of µs.

## What to do with a value that nobody has declared

| Option | Trouble |
|---|---|
| More words | Any statement that is not listed is a wrong, exact answer |
| Require `unit` | Every site that reads JSON stops at its upgrade |
| Guess, and show the guess | A wrong guess is still published |
| **Guess where nothing hints otherwise, and hold the value back where anything does** | Some Celsius messages need one line |

A sign need not be traced to its owner, so the list of parts that are "plainly something else" is gone. I first meant to keep the exceptions for a
screen's and a GPS's units, as those messages were read rightly. But a sender that is set to Fahrenheit anywhere may be so everywhere, and a wait loses
nothing over MQTT. Two exceptions stay. A gas of no shipped kind has its own customary unit, such as CO₂'s ppm. And `temperature` counts beside a
`temperature_f` that agrees with it.

The code grew by about 1,400 lines. The tracing of statements stays, since `"unit": "°F"` must go on being converted.

Of 43 payloads that a model wrote from its memory of real devices, the last release read 8 wrongly, and could not read 9. Now 29 are read rightly
at once, and 14 after one setting. Two of those 14 were right before: Zigbee2MQTT with a screen in °F, and Netatmo with its `unit: 1`.

Giving `fields` turns the default names off, so pasting one declared field would have dropped the others. A field with no `kind` therefore only declares.

## Where a message waits

| Option | Trouble |
|---|---|
| Do not acknowledge it | It blocks the session's sound messages, and the broker's queue overflows |
| Among withheld reports | Those hold numbers. The unit or the time is what is not known, and `release` would publish a guess |
| With strangers' messages | Those are in memory, have 8 MiB, and go once the terms are confirmed |
| **Files of its own, read again at each start** | One more format. The last release leaves the files alone |

A record names the kinds that still wait, so that a new `time` cannot count the message's other kinds again. It is used up only by a reading, so a
mistyped setting loses nothing. In one live run, 6,000 such messages came, and the gateway was killed while it took them and again while it settled them.
All 12,000 results were exact and right.

Stored settings must open in the last release, which refuses unknown keys. So a unit is stored as a scale and an offset, and the real settings are folded
into an entry of `ignore`. In a live run, that release read a former session's queue rightly by them. It allows SenML no `ignore`, so those are stored bare,
with the whole settings in a further item that it passes over.

## The repeated hour

A message that came nearer the first of its two times cannot be from the second. One from the second is believed only if it is known not to have waited
at the broker, came within a minute of that time, and follows a prompt message of its device that is later than the first time. Without that last
condition, a first message that was exactly an hour late was misdated. Withholding the whole hour was rejected, as a sound site would go dark every autumn.

## Shapes

A shape is a message's keys, with only the texts and numbers that can tell something. Guesses see only the shape, so the cache cannot differ from them.
The property test compares it with guesses from the whole message, and found two slips: a number too large for a float was taken for a text, and a stand-in
number was quoted in a problem. Stored readings share one shape, whatever their count.

`benchmarks/gateway/parsing.py`, in µs a message: the medians of three alternating runs, on a machine whose other cores were busy.

| Message | Before | After |
|---|---|---|
| Flat JSON | 235 to 322 | 58 to 80 |
| With units and an ISO time | 694 to 734 | 96 to 106 |
| ChirpStack | 366 to 396 | 87 to 91 |
| SenML, which has no shapes | 109 to 125 | 85 to 92 |

That is too slow for 25,000 messages a second. In a quieter run, decoding a flat message and finding its plan took 5.5 of 44 µs. The rest is dating, objects
and accounting for each message, spread thin. A hub should run a plan's steps straight into columns.

The first version took 17 s on a new shape of 20,000 texts, against 0.3 s before. Caches of names, and one pass for all kinds, brought that to 1 s.
