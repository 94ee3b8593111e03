# `import` searches a whole file for hints

## The problem

`import` looked for units and zones only where publishers were known to put them, and each model tester found another place: a title, a
numeric code, an entity's id. Every miss was a wrong value with exit 0.

## Options

| Option | Outcome |
|---|---|
| Honour each new place | That was the earlier course. A title's zone may be the station's or the export's, so honouring it is a guess too |
| Always require `--unit` and `--timezone` | Not built. It is the safest, but breaks every documented command |
| **Refuse on any hint, until an option settles it** | Chosen. It uses the gateways' test for a sign, so both ways in agree |

A plain statement, such as a unit in the readings' heading, is still honoured, and ends the search for that kind. Hints matter only for readings whose
unit is assumed, and times with no offset.

## What it costs

- About two dozen cases that the tests accepted now need an option, such as the titles `Site,Kelvin Way` and `H2S in ppm`.
- A file of 2 million rows and 9 columns, one of random ids, took 9.2 to 10.6 s, against 7.0 to 7.7 s. Those are three alternating runs on busy cores.
  The first version took 10.4 to 12.9 s, nearly all the difference in one test of each text's heading.

## What failed

- Every word that may name a zone counted in any cell at first, so "Central Park 2" among the sites refused a file. A cell must now be a zone, or speak of a time.
- `ppb` counted against PM2.5, which refused every file with both dust and gases.
- Positions such as `51.478` did not count as decimal points, since they could be thousands. They are the very ones beside NOAA's packed fields.
- `strptime` reads the hour `100` under `%H%M` as 10:00. A joined time of day is padded first.

## What it still misses

It does not see a zone that no parser knows, such as "Hora peninsular" in a title, or a bare `-7.0` with no label. Nor does it see a hint after a column's first 5,000 different texts.
