# Verdicts under disagreement, and the map

A model tester who did not write [the change](../alerts-disagreement.md) tried commit 60b429df, and its own fixes, for about
35 minutes on three busy cores.

## Found and fixed

Each has a test that failed first.

| What was wrong | Now |
|---|---|
| The history check's room for one microphone also excused a false all-clear, and a correction to `under` | It excuses only a missing alert. This change to the checker only tightens it |
| A slow district whose newest readings were over was undecided, and nobody was told | It warns. A warning among slow sensors ends only after another reading; without that it flickered in real heat |
| A `suspect` notice ended in the midst of smoke, once a slow town's old readings lapsed and it had no value | It lasts while the suspects read so |
| An update that began at a remote gateway opened an alert there | The leap is kept in mind, and doubted with hindsight if another gateway follows before the alert opens |
| In a backlog, a real loud event seemed to end at one gateway, as its neighbours were yet to be heard. Another model found this in a chaos run of 800 gateways | A doubt begins only if three quarters of the near sensors are on gateways that are heard |

On 40 synthetic gateways that leap to 999 µg/m³, the remote one first and the rest 15 or 45 s apart, an alert opened after
60 s. Now none does in six minutes, even if each reboots for 30 s. If only the remote one leaps, it still opens after 60 s.
Keeping the leap in mind without hindsight failed, as the first windows alone held the average over.

The new warning has a cost. Among four half-hourly thermometers at 32 °C, one at 36 °C warns with each of its readings.

## Real nodes

- **The walk-through of `docs/connect.md`,** with Mosquitto. `trial` opened in 10 s, and cleared 310 s after clean air.
- **The README's recipe.** Healthy, with no warning in ten minutes. Verdicts were `under` from the fourth minute, through the outage.
- **An upgrade from c7dd648** with four open alerts and the gateways left old. They kept their ids, and cleared 18 s after clean air.
- **On that site:** a broken sensor with a node down gave a notice, which a mute ended. Two dead gateways gave `dark` in 60 s.
- **A twin,** made by putting a node on an old disk while the only other holder was dead. The API said `replaced`.
- **Chromium** showed all of those but the walk-through as the API did, and left the twin out of the last day.

## Ordinary sites

48 sites ran in process on 60b429df and on c7dd648, with the default rules: districts of 1, 2, 3 and 16 sensors, which send
every 10, 60 or 300 s, or a mix of 10 and 300 s.

- Those that send every 10 or 60 s opened and cleared at the same times.
- Mixed towns opened up to 90 s later, and cleared up to 60 s later. One or two slow sensors could clear smoke a round later.
- On both, some districts of one or two slow sensors never cleared, and a site of one slow thermometer only warned at 38 °C.
  All had a period of 1 s.

## Scripts and tests

All 28 scripts of `alerts/` and `screening/` passed on 60b429df. Ten were run again after the warning and the remote gateway's
fix, and passed. None pins a dropped rule.

`vicinal chaos --gateways 24 --minutes 4 --seed 3` passed, and its record passes the tightened check. It had 34 noise alerts
due at the webhook, and would have had 67 with no room for a microphone, under which it fails. The check excuses a microphone
that stands 8 dB apart, where the screen needs 11.7. At 11 dB that record had 41 due and passed, but one record is too few to
narrow it by. The check does not forbid an alert that one microphone makes: `tests/alerts/test_fleets.py` does. Seed 4, for three
minutes and with all fixes but the backlog's, passed with 11 faults and 23 alerts due. The run of 800 gateways was not repeated.

I read the changes to `test_fleets.py`, `test_slow_towns.py`, `test_updates.py`, `test_truthfulness.py`, `test_microphones.py`
and `tests/screening`, and tightened two. Fleets on a beat of 8 or 15 minutes must again clear by their second round. And
someone must be told of smoke on two gateways, which showed the notice that ended.

## Left open

- The history check has no room for a real noise that lifts all of one gateway's microphones and no others.
- The warning in `status` about hourly sensors was not tried on real nodes.
