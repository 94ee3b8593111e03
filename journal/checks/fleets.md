# The rules for unlike devices

A model tester compared the changes of [fleets](../fleets.md) with 0.4.0.dev3, looking for hazards that the new screening hides.
It ran 44 stories through both releases' publishers, and repeated three of them on live nodes and hubs.

## Finds

- Fixed: [saturated devices counted as stalled](../bugs/saturated-devices-count-as-stalled.md), and [dead ones held back an alert](../bugs/dead-devices-hold-back-an-alert.md).
- Open: if 40% or 50% of the devices miss real smoke and still move, there is only a warning, where 0.4.0.dev3 opened an alert. With 20% or 30%, the alert came up to five windows later. The readings are those of a broken maker, so this is the price of doubting two levels. It has an expected failure.
- Open: with two devices on each pole and one silent, an old and a new node gave 94 of 100 points different answers. With one device on each pole, or only old nodes, none differed. The order of equally near sensors is not gated by level.

## What held

- No story gave a false all-clear at its end. On windows of 60 s and 300 s, 12 stories differed only in that `dark`, or an alert whose readings were missing, came one window later.
- One old and two new nodes at level 4 gave the same 10,920 results of sensors and districts, in two runs with outages and late data.

## Changed tests

- `places/test_alerts.py` now expects `undecided` in three cases where it expected `under`. It is as strict: the verdict is still exact, and the endings are unchanged. The change is right, since `under` contradicted the place's published bound. It costs verdicts in small networks, and no alert.
- `screening/test_patches.py` only follows a rename.
- The new tests of the fleets' alerts and places are seeded, and use no clock or socket.

## Leads

- In 20 districts of one sensor each over 8 km, smoke on one or three sensors opened alerts in 0.4.0.dev3, before those turned suspect. Now `last_in_district` appears to leave only notices, even where three neighbours agree. This was not run live.
- Stalls of thermometers at a floor, under a `below` rule, have no exemption like that for a ceiling.
- Outage counts and the coverage of the new bounds were read, but not tested.
