# Check of inputs, files, outputs and safe defaults

By a model tester who did not write the change. It covers G9 and G11, from commit 411a64a, and took about 35 minutes on
three busy cores. The fixes below are the tester's own, and nobody else has read them.

## Scripts

| Commit | Scripts | Result |
|---|---|---|
| 411a64a | `inputs/`, `field/`, `host-change-restart` | 32 of 32 pass |
| f0349be, with the fixes and G5 | Those, `webhook-*`, and the others that use a broker or a calibration | 44 of 44 pass |
| f0349be | The three `import-*` cases | Pass |

None of them pins a dropped rule.

## What was tried

- The README's recipe for four minutes, and `vicinal demo`, with 16 gateways. `status` was healthy at all 13 looks.
- A site that c7dd648 ran, upgraded with one gateway left behind. Its HTTP devices were slow, quick, dated, undated, and sent
  kinds in turns. None got a 422, and it stayed healthy. So did an MQTT fleet of such devices, some of which retain.
- A revocation with a node down, open UDP addresses, passwords in the clear, bundles, edited hosts, and other origins.
- About 110 small tables, and 138 respellings of a real table and of a sensor list. The real files gave the same
  readings and sites as on c7dd648.
- GeoJSON across 180°, hours in Kathmandu, and Parquet in fastparquet. `/openapi.json` and the JSON answers passed a validator.
- Two days of history on a new site with hourly windows. It was not served as the newest, and listed no alert.

Spark, and a reader against a revoked node, were not tried again.

## Found and fixed

| Fault | Test |
|---|---|
| Behind a bridge that is not announced, a dead sensor's retained message became exact | `test_retained.py` |
| Units were ignored in `o3_ppm_mean`, `tempF`, `measurement_unit` and a recording's `unit` column. AQI was read as µg/m³ | `test_numbers.py` |
| A table with a `unit` column after each quantity was refused | `test_numbers.py` |
| A gateway ignored a `unit` beside a JSON value | `test_refusals.py` |
| A device that sends kinds in turns got a false 422 for a pressure or a position. `pm25_count` hid a missing kind | `test_refusals.py` |
| A sensor list took `1.250` beside `47,2`. Parquet took a spreadsheet's day for 1970, and the API `20270107.0` | `test_numbers.py`, `test_importer.py`, `test_standards.py` |
| Neighbours' boundaries passed under each other's ids | `test_boundaries.py` |
| A recording's `outages.csv.gz` was passed over in silence. `.GZ` and gzipped boundaries were refused | `test_numbers.py`, `test_boundaries.py` |
| A gateway's token or key went into every bundle once `inputs.toml` no longer named it | `test_exposure.py` |

`vicinal score --from` and `--to` now refuse dates that are run together too.

## Tests that were read

The changes to `test_revocation.py`, `test_rejoin.py`, `test_payloads.py`, `test_importer.py` and `test_sensors.py`, and the new
`test_refusals.py`, `test_numbers.py`, `test_boundaries.py` and `test_standards.py`. Each replacement is as strict about its new
rule, and none of those is an expected failure. `test_a_kind_that_comes_in_its_turn_after_all_was_no_loss` pinned a false 422
for `lux`. It now uses a name that means nothing, and a new test asserts no 422 for `lux`.

## Left open

- An undated message that was queued behind a bridge which is not announced still counts as new, as a real bridge showed.
  [No safe default exists](../input-accounting.md#bridges), and `undated = "withhold"` closes it.
- A device that sends kinds in turns, beside a number with an unknown name, gets 422 after a start until each kind has come.
- A JSON message whose time is under another key than `time`, with no mapping, is dated by its arrival.
- A heading in an unknown unit, such as `O3 (DU)`, is taken for the kind's own.
- A gateway's restart clears its hour of losses.
