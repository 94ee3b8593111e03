# Results: details

The reasons, workings and rare cases behind [the manual's page](../../docs/results.md).

A late report with more readings of a sensor replaces that sensor's result and its district's, each under the next
version. **So keep the highest version, even of an exact result.** One more reading revises it, a second value for one
timestamp makes it partial, and late neighbours can change its `suspect`. A repeat changes nothing. Other sensors' estimates stay
as they were. Only the [operator's retraction](../../docs/clocks.md#retractions) takes a result back, and its window then comes
again under a higher version.

## The likely range

| | `lo`, `hi` | `likely_lo`, `likely_hi` |
|---|---|---|
| Decides alerts and all-clears | Yes | No |

It lies within the bound, and one version has one likely range. It is the bound itself for a sensor that lost only some of its
readings, and in windows that were published by release 0.3.3 or before `vicinal upgrade --finish`. Hours, days and the NowCast
make theirs from their windows' likely ranges.

## Why a result is unknown

| `reason` | Meaning |
|---|---|
| `overloaded` | Estimating would have made the window late. Late readings replace it. At level 3, so does an estimate under the next version, after a minute, if the nodes have time within 360 windows |

## Suspect sensors

| Cause | The sensor |
|---|---|
| `apart` | Is far from its 12 nearest neighbours, and no two of them lean its way. Thermometers that are strewn warm among the others, as in the sun, do not vouch for each other |
| `stuck` | Repeats one value for unusually long, unless it is a whole or half unit that its neighbours would round to |
| `sentinel` | Sends the limit of a 16-bit field, such as 6553.5. Or it has leapt to what a dead sensor reads, such as 0, or has leapt down with its neighbours and stands still. It is believed if live neighbours have come down too, or if those sensors read 0 or rested at that floor before, the town is about as low, and none nearby is still raised. A microphone's floor need not have been seen if it is at most 45 dB. Nor need that of a site's own kind, if it is below three quarters of the other sensors. Such a kind may always leap to 0, or to where a `below` rule is over. It may fall to any value if all its rules are `below`, and from about the town's level to any floor if it has none |

"Far" is the kind's `margin`: 9 °C, 35 dB, or 90 µg/m³ of PM2.5 in clean air and more in smoke. A third of that distance
also counts if it lasts for a minute and six windows. Suspicion ends after a minute of sound readings, or as soon as the
neighbours rise to meet the sensor. Noise is compared by its Leq as well as its mean. Late data is screened too. If a suspect or muted sensor falls silent, its
district's bound leaves room for its last reading until it is heard or retired. A mute that runs out meanwhile lasts
until then.

A slow sensor's last reading counts as a neighbour's until its next is due. It cannot make a later change suspect if three quarters
of the quicker sensors, on at least four gateways, share that change. Sensors that newer readings contradict count toward those
four gateways only if they are at most half of the sensors, and three quarters of the others have changed too.

Only members can make a member suspect, though [evidence](../../docs/partners.md) can vouch for one. Among four gateways or more, none is a majority by itself.

Screening needs three members of a kind, and it can be wrong. A grill beside one sensor looks like a fault. A fault
across four gateways, or fewer in a small network, looks like a fire. It is believed, and can raise an alert, unless it
reads what dead sensors do, has leapt to over 27 °C from the rest of the network, or is a concentration that up to seven gateways have suddenly multiplied by 10, 100 or 1,000. A peak amid raised neighbours is believed too, and so are over 12
adjacent microphones on parts of three gateways, or over six on parts of two unless they are grossly loud.
So screening never decides that a district is safe, and [some readings that it believes](../../docs/alerts.md#verdicts) can only warn. Late data can overturn
a sensor's flag, under a higher version.

## Hours, days and rolling values

A longer period is exact if all its windows are. It is unknown until three quarters of them are published and known. Its
`version` is the sum of its windows' versions plus 2^40, and rises by a further 2^40 if a release computes periods differently. So store versions in 64 bits. Its bound assumes that a silent sensor's error persists, and that
[an unseen event](../../docs/guarantees.md#what-an-unseen-source-can-do) may fill the windows that are unknown or missing. The likely range has no such room, nor has a period from before level 3. The upper bound of a silent district's hourly Leq can lie tens of decibels above its mean.

`min` and `max` are a period's lowest and highest hourly `avg`, and `leq_min` and `leq_max` the same of `leq`. They are unknown until three
quarters of the hours are known. Their bounds allow for every hour that may be the extreme, unknown ones too.

Hours, days, months and years follow the clock of `tz`, also where that is half an hour off. A period holds the windows that start in it, and `window_start` and `window_end` give their extent. A step that is shorter
than the window is refused.

## What screening believes

A grill beside one sensor looks like a fault. A fault
across four gateways, or fewer in a small network or among microphones, looks like a fire. Unless it is gross, it is believed, and can raise an alert. A peak amid raised neighbours is believed too.
