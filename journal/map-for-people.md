# A map for a duty officer and a resident

A model tried the page on a running site of 100 gateways, three cells and long district names, at 1366 × 800 and 375 × 667.

| Decision | What else was tried or weighed |
|---|---|
| The estimated districts and the outages come before the rules, unless a rule warns | Rules first: four undecided rules filled the first screen, and said less |
| Fixed bands, with four shades in each, and red from the first threshold | Bands spread evenly along the ramp drew 26 °C in red. One colour a band would make a calm day flat |
| A name on the map is cut to one line | Wrapped names took four lines, and hid the district |
| A click on the ground asks for that spot, and sensors take clicks only once they are 5 px in radius | With the old reach of 12 px, a dense city had no ground to click on |
| Labels are hit-tested by the map | They are redrawn with each window, so their own handlers could miss a click |
| The tile server is in `map.toml` | `site.toml` goes to readers' bundles, and an older release refuses a key that it does not know |
| A cell that has stopped is drawn as unknown, and the rest stays live | The whole page used to turn grey |

A past time is built from that window's verdicts alone, so it shows no `dark` alert and no notice of suspects. The list of estimated districts says
how much was heard.
