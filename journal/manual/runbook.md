# Details behind docs/runbook.md

These passages give the mechanisms, rare cases and measurements that [the page](../../docs/runbook.md) leaves out.

## Is anywhere over a threshold?

The headline says "All clear" only when every district has a value and a fresh verdict, and is surely safe. Below it, each
[rule](../../docs/alerts.md) lists its districts or places by risk, with the rolling average and its bound drawn against the threshold.
The headline also counts the districts that are estimated or unknown, and those whose bound is within a tenth of a threshold.

| You see | It means | What to do |
|---|---|---|
| `undecided`, dashed ? | It is not under at 99% confidence, its sensors disagree, or its data is lacking or old. Its verdict in the API may be `under`, at the rule's lower confidence | Do not treat it as safe |

A value marked ≈ is an estimate. The `estimated` list gives each such district's bound, and how much of it is heard.

## Gateways are out: what should be repaired first?

1. Choose the [outage](../../docs/outages.md) beside the map, or follow the link in its message.
2. Read the labels that its gateways share. If that is a feeder, call its owner before you send anyone.
3. Send the right crew. `unreachable` needs power or an uplink. `hears nothing` needs its sensors, radio or broker looked at.
4. Repair in the order given, which is numbered on the map. Each line says how much narrower the bounds should then be, and
   which undecided verdicts that should settle. Look again after each repair, since the order changes.

## How sure is it?

Choose a district to see what each rule was judged on, and how much of that was measured. Choose a sensor to see the
neighbours behind its estimate, or why it is suspect or unknown. Choose a gateway to see how long it has been silent, and what it last said.
A *likely* range holds if nothing unseen is happening. Only the bound decides an all-clear.

A click on a district's label opens the district, and a click on the ground gives [that spot's](../../docs/places.md) value. Sensors can be
clicked once you have zoomed in. Find takes an id, coordinates, or part of a district's name, a place's id or a [label](../../docs/labels.md).
"My location" sends your position to the node, and browsers allow it only over HTTPS.

In a chart, a dot marks late data and a grey band marks the estimate that it replaced. Times are in your browser's zone.
The address keeps your view, as in `/#district=d04&kind=pm25`, so you can share it. With over 150,000 sensors in view,
only districts are drawn.

## Other messages

- **Withdrawn:** the rule or district was changed, the rule's hours ended, the air is back to normal around a place that too few sensors vouch for, or a fault made the nodes drop the alert. This is not an all-clear.

## What did we know at the time?

Set the time above the map, or step through windows with ◀ and ▶. An entry of "In the last day" opens at its own time. The page
is tinted until you go back to live.

| Switch | It shows |
|---|---|
| Known then | Values, suspects and outages as first published, and what receivers had been told. A window that was filled in later has no values, and counts only in the day's chart |

## Colours

Each kind has fixed bands, and each rule's threshold begins one. The legend names them. They colour one window's value, so they are
no official index, which would average over hours. An estimate is named by the worst band that its bound reaches, as in "may be Unhealthy",
and is grey if it looks mild but may be far worse. A concentration's bound is shown from zero.

| Kinds | Bands |
|---|---|
| `pm25`, `pm10`, `no2`, `ozone` | The US EPA's categories. Those of the gases are converted from ppb, and rounded |
| `temperature`, `noise`, `humidity` | Everyday words, at round numbers |
| A site's own | Five equal steps, so that its lowest threshold begins "High". With no rule, they cover its range |

## Streets

By default the page calls nobody but the nodes. For a street background, the operator puts a `map.toml` in each node's site folder.
Every reader's browser then calls that server. `vicinal status` warns of a mistake in the file.
