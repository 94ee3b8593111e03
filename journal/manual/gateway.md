# Detail behind docs/gateway.md

These passages give in full what [the manual's page](../../docs/gateway.md) shortens or leaves out.

A gateway turns each window of readings into one report, saves it in a **spool** on its disk, and sends it until the
nodes acknowledge it. It serves at most 713 sensors of one kind, 409 each of three kinds, or 2,000 in all. It reports
its troubles as **notices**, which `vicinal status` shows.

`vicinal gateway SITE --id ID [--data DIR]` runs one. It picks up a renewed bundle without a restart, except for
`inputs.toml`.

| Option | Effect |
|---|---|
| `--listen HOST` | Takes datagrams on that address instead of loopback, as does `[udp] host` in `inputs.toml`. That needs a [key](../../docs/connect.md#datagrams), unless you [waive it](../../docs/connect.md#secrets) |
| `--status` | Prints the running gateway's backlog, counters and notices as JSON, up to 35 s old |
| `--hold`, `--resume` | Stops and restarts its sending. It goes on spooling, and a hold outlasts a restart |
| `--trust-clock` | Does what [`vicinal release`](../../docs/gateway.md#releasing-withheld-reports) does with no option |

## How readings count

- A reading counts under the sensors and ranges that apply to its own window. The nodes send the gateway those of every
  configuration within `lateness_days`, up to 2 MiB of sensor lists, and it keeps them in `DATA/plan.json`.
- While the gateway cannot hear the nodes, these may have been edited. So it holds what they refuse: up to 8 MiB
  each of unknown sensors' datagrams and messages, JSON messages with unknown fields, and refused readings. When it hears of the edit, it
  files those, and makes its undelivered reports again. If it has had to let any go, the site is unhealthy for an hour.
- Each reading fills the nearest free period, so jitter loses nothing. For a sensor that ticks on the boundary, that may
  be the next window's first, until that period gets a reading of its own.
- A result is the average of every reading that has come, so a further one revises even an exact result. That needs the
  window's earlier readings, which the [spool](../../docs/gateway.md#the-spool) keeps.
- A sensor that is faster than the period is averaged over all its readings, up to 100 a second. Its sum counts one
  value for each period. Its window is exact once its usual gaps show no reading missing, which may take the next
  window's first reading. Until then the result is partial, and `observed` counts the periods.
- The same value within 0.1 s is a copy, and counts once. A copy must have the very same timestamp if its sensor sends over twice
  a period. If two different values have one timestamp, the first stands
  and the second is refused. The result is partial from then on, even if it was exact.
- A value outside its kind's range counts as missing. A timestamp that is older than `lateness_days`, or beyond the next
  window, is dropped.
- Readings that keep coming over 3 s early or late raise a notice. Lateness counts from one period after the stamp. If most
  sensors are on time, they are also marked [suspect](../../docs/results.md#suspect-sensors). An input's `delay_s` in `inputs.toml`
  allows that many seconds more.
- A flood or backlog from one sensor waits behind the live readings, in a queue of 16 MiB, and delays no window. When
  that is full, datagrams and QoS 0 messages are dropped with a notice, and other senders
  [must wait](../../docs/connect.md#what-is-confirmed).

The gateway estimates a sensor's missed readings from its other readings and from the other sensors of its kind. A
sensor with no reading at all in a window is left to the nodes. When readings are missing, the gateway waits for them for
at most 150 ms. Any that come later are sent as late data.

A gateway counts as **silent** only once all its sensors are overdue by 2.5 times their [stated](../../docs/partners.md) or usual gap. It allows
15 minutes for any other that it has heard only once, or 75 from that reading while it knows no sensor's pace. A restart or a change of its sensors
neither shortens that time nor ends a silence.

## The link to the nodes

From level 4, a report of up to about 800 bytes and its receipt each travel as [one UDP datagram](../../docs/formats.md#reports-as-datagrams).
If that gets no answer, the report goes to the next replica over an HTTPS connection that is kept open. Where UDP is blocked
the gateway stays on HTTPS, tries UDP at least every four minutes, and is counted by `vicinal status`. Nothing needs setting.
With 50,000 gateways on a node, they take about 15 minutes to open those connections. A gateway that meets a block with none open is late
for about three minutes. While nodes of that size are silent, each gateway tries only every 8 s.

## The spool

The spool is in `DATA/spool/`. An acknowledged report stays there for 6 hours, and is sent again if the nodes come back
on older or empty disks. Then it moves to `spool/old/`, which keeps the newest 256 MiB, so that the late rest of a window
can join what came on time. Messages wait in a log,
`DATA/messages/`, until spooled reports hold their readings.

The readings of a window in which every sensor is complete are in `spool/recent/`. They stay for 6 hours, or longer while
they take under 4 MiB or reports wait, but never take over 64 MiB. With 50 sensors that read every second, the reports add 4 MB a day, and
these readings take 3 to 5 MB in all.

Once a sensor's earlier readings of a window have left the disk, a further one cannot be counted, or told from a repeat.
It gets 422 and a notice, and is kept in `DATA/uncounted.csv`, up to 16 MiB. So is a reading at the edge of an adjacent
window, if it may already have been counted in this one. The site is then unhealthy for an hour. Windows that release 0.3.3 or
earlier completed are exempt from that, since it kept none of their readings, and repeats are usual around an upgrade.

- SIGTERM saves the open window, and goes on filing a backlog for up to 45 s. The next start does the rest.
- A crash or power cut loses nothing that was confirmed from disk, and the last 10 s of datagrams and QoS 0 messages. Every
  intact report is delivered.
- On a new disk, a gateway knows nothing of its earlier reports. If it gets the rest of such a window, or another gateway does, the nodes add up
  the parts, [unless they overlap](../../docs/guarantees.md#limits).
- A damaged file raises a notice, and a file from another site is set aside. A spool of release 0.1.0 names no site. It
  is set aside if a node answered it before this release added the gateway to the site, and otherwise withheld. A window
  of it that gets further readings is sent with them.
- If the disk is full, acknowledged files are deleted, oldest first. If that is not enough, up to 4 MiB of reports are
  held in memory, and backlogs wait. See [what is confirmed](../../docs/connect.md#what-is-confirmed) meanwhile.
- Past 1 GiB, acknowledged files are deleted first. No undelivered report is. If those alone take 1 GiB, HTTP gets 503,
  MQTT is not acknowledged until the nodes have its readings, and datagrams and QoS 0 messages are dropped with a notice.

## Clocks

An exchange with a node proves the clock. The proof ends:

- when the machine reboots;
- when the clock has been set or slewed by enough to take it past 2.5 s;
- after about three hours without an answer, since a crystal may err by 200 ppm;
- when two nodes find the clock over 2.5 s off, or one does and no other answers. If three or more gateways, and most of
  them, agree with it, the nodes are taken to have drifted instead.

- This also applies to a stamp that comes later, if an unproved clock once showed its time. A reading that is on time
  by a proved clock is believed.
- A gateway that stalls for over 10 s may miss a jump and its correction. If Linux says that the clock was set meanwhile, all that
  waited is withheld, unless the sensors stamped it. If the clock was not set, an input with `"gateway"` withholds only stamps that
  lie outside the stall. With no stall, a setting that leaves the clock where it was withholds the next 10 s of late stamps.
- An error counts as known for 3.5 hours before its measurement, or back to the last proof if the crystal has kept to
  within 2.5 s since.
- An unproved clock drops no reading for its stamp, unless that is before 2020 or after 2099. If two values get one
  stamp, as they may after a step back, the second is refused and kept in `DATA/uncounted.csv`.
- A link on which every packet takes over 2.5 s proves no clock. Use `vicinal release` after each boot.
- After a [retraction](../../docs/clocks.md#retractions), the reports of a clock that has the present time are sent again. The
  others count as those of an unproved clock. They can be moved only while their readings are in [the spool](../../docs/gateway.md#the-spool).

## Releasing withheld reports

| Option | Effect |
|---|---|
| `--shift 0` | The times are right, as when the sensors' own clocks made them |
| `--shift measured` | Takes off each period's measured error, as when the gateway's clock made them |
| `--shift SECONDS` | Adds that to the times. Readings that could not count at their new time stay withheld |
| `--discard` | Gives the readings up |
| `--period NAME` | Only this period. It may be repeated |
| `--list` | Sends nothing |
| `--all`, in place of `--gateway` | Every gateway that `vicinal status` shows to withhold reports. The only shifts are `0` and `measured` |

## Spools of 0.1.0

A spool of release 0.1.0 names no site, so it is set aside or withheld.
