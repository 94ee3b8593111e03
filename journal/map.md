# What the map reads, and how it survives its node

The page must show 40,000 sensors live, cost the nodes little, and never look fresh when it is not. Timings are
from `vicinal demo` in headless Chromium on a heavily loaded machine. The options below were weighed by their
sizes and not all built.

## Notices, then one frame

`/v1/changes?form=compact` looked made for the map. But it sends a whole cell for every revised window, so
a gateway that delivers an hour of backlog would push 360 frames at a page that shows only the newest. It also
cannot leave out cells that are off screen.

So the page follows `form=notice`, and fetches a frame only when the newest window changes. The frame has one
byte of flags and one float for each sensor; bounds are fetched on a click. It was 501 KB with the demo's truth,
and 21 KB for districts alone. The chart reads again only the range that notices named.

The page keeps no cursor. After a move it reads everything on show again, which covers the revisions it missed
in a few requests, however long it was away.

## Wrong guesses

- **That a cut-off node must be left.** A test cut one node from its replicas and waited for the page to move.
  It never did, and it was right: the node served what its peers confirmed through their read ports.
- **That the feed could carry everything.** One cell without a majority ends the stream on every node, which
  would freeze the whole city. Reads now poll while the feed is down, and are no longer cancelled when an attempt at
  the feed fails.
- **Lines to the neighbours.** One estimate used 234 sensors and 66 gateways, and the lines hid the map. They
  are rings now, and the list starts with the nearest.
- **Refitting on resize when the zoom is unchanged.** In a small city a search pans without zooming. The legend
  then changed height, and the refit threw the found sensor off centre.

## Smaller choices

- A browser removes `..` from a path even when it is percent-encoded, and `..` is a valid id. The page's
  routes take ids in the query.
- Sites have no district boundaries. Convex hulls would overlap, so borders are traced through a triangulation
  of thinned sensors, on the node: the page then needs no sensors to draw a very large city. The 41 outlines and 800 gateways
  are 107 KB. The raw trace was a saw edge; smoothing each ring alone leaves small gaps where three meet.
- One canvas holds all sensors. A change of view took 125 to 143 ms with 13,333 of them, and 135 to 239 ms with 40,000.
- Age is judged by the node's clock, so that a wrong clock on the reader's laptop cannot hide stale data.

## The first screen

Tried as a duty officer would, the page said "No open alerts" while two districts were over the smoke threshold and a
third was undecided. It read only the open alerts. It now joins them to the verdicts, and says "All clear" only when
the node does.

- **Three columns.** With the choice under the list, nine alerts pushed it off the screen. On a narrow screen it is a
  sheet. The sheet first lay at the right, where it covered what had just been found.
- **The address is the only state.** Every choice is a plain link, which gave the keyboard, Back and alerts' links at
  once, and removed the callbacks that each panel had been handed.
- **A gauge's scale** first followed the median district. In a city-wide episode every alert then sat on its right end,
  so it now stretches to the furthest bound, up to four times.
- **Ranking by chance** put an exact 83 above an estimated 104, since only exact values reach 1. Chances are now compared
  to the nearest 5%.
- **Each cell has its own pointer** to a frame that is named by its content, so caches can serve the frames. The city's
  one pointer, `/v1/latest`, would stop the whole map when one cell lacks a majority.
- **Firefox** is driven over WebDriver BiDi in 60 lines, since Playwright drives only its own build. It trusts the site's
  authority through `certutil`, so a certificate that it rejects fails the test.

## The map says what the API says

A model tester found five places where the page worked something out for itself, or left out what it had been given. Each has a
test in a real browser, in `tests/web/test_truthfulness.py`.

| It showed | Now |
|---|---|
| An exercise as a real alert | Violet and marked, counted apart, and listed after real ones |
| Every rule as undecided in a district with made-up readings | Each verdict has its own `clear`. Made-up ones go by their verdict, and the headline says that they give no all-clear |
| No dark districts once they had a warning, and their values as exact | They stay counted and labelled, and an estimate has ≈ |
| No "In the last day" when that could not be read | It says so, and keeps what it had |
| A silent gateway's old error as current | It is dated, and no longer red |

An alert that has `replaced_by` is not listed, since its twin stands for it.
