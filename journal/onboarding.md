# A site from an asset register

## The problem

A model that played a city's data engineer had a layer of assets and a layer of wards. `init` was given the wards, and still wanted a
`district_id` and a row for each kind. So the list needed a spatial join, and `PM2.5;Temperature;Humidity` split into rows.

## The design

This part is written from commit a1dfa5ff and its tests. Its author left no record of other options.

- A row with no district joins the one whose boundary holds it. One that the list names stands, so any case can be settled by hand.
- Boundaries are simplified, or stop at the kerb. So a sensor within 50 m joins the nearest, and one further out is refused by its row.
- On a shared edge or a sliver, the district that it lies deeper in wins. Over 50 m inside two is refused. Districts are taken in order
  of id, so the file's order decides nothing.
- Shapely does the geometry, on a plane in metres that is unwrapped across the 180th meridian. Holes and islands count.
- Kinds are split at `;`, `|`, `+`, `/`, a line break, or a comma with no digit after it, since `PM2,5` is one kind. A row with several
  may have no calibration.

Other GIS formats and projections must still be exported as CSV or GeoJSON in WGS 84.

## Its speed

It landed untimed. Either feature sent a list from the reader of columns to the reader of rows, which is 8 to 16 times slower.
The reader of columns now does both, and locates a device once for all its rows. It still leaves any mistake to the reader of rows,
and a property test compares the two. The check of boundaries turned each ring into an array once for every point, and now does so once.

`python benchmarks/onboarding.py`: 998,787 sensors on 332,929 devices, and 361 boundaries of 2,000 corners. Core seconds, one run
each on a shared machine.

| List | Before | After |
|---|---|---|
| Districts given, a row for each kind | 1.5 | 1.4 |
| Districts given, three kinds a row | 12.4 | 0.8 |
| No districts, a row for each kind | 23.3 | 2.3 |
| No districts, three kinds a row | 12.9 | 1.7 |
| The check of the boundaries, for any of these | 3.6 to 4.0 | 0.6 to 0.8 |

A list with quotes, labels or calibrations, or in GeoJSON, is still read by rows.
