// The panel of any spot.

import { spotOf, state } from "./address.js";
import { surroundings } from "./risk.js";
import { REASONS, amount, bound, category, chips, clock, element, fill, kindName, likelyRange, link, seconds, tag } from "./text.js";

const SENSORS_SHOWN = 8;
export const SPOT_REASONS = {
  ...REASONS,
  no_neighbours: "No sensor with a value stands near enough to say.",
  unvouched: "Too few sensors have a value to say.",
};

/** `rows` has one for each kind. That on show comes first. */
export function showSpot(city, id, rows) {
  const { district, caution, verdicts } = surroundings(city, spotOf(id)), sensors = city.sensorsAt(spotOf(id));
  const [first, ...others] = rows.toSorted((a, b) => (b.kind === state.kind) - (a.kind === state.kind));
  const value = (row, look) =>
    row.mean === null
      ? [element("p", tag("unknown"), " ", SPOT_REASONS[row.reason] ?? row.reason)]
      : [element("p", element(look, amount(row.mean, row.kind)), " ", category(row), " ", tag("estimated", "partial")), likelyRange(row), element("p.quiet", `95% bound ${bound(row, row.kind)}`)];
  fill(
    "reading",
    element("h2", "This spot"),
    element("div.quiet", id.replace(",", ", "), district && [" · ", link("district", district, null, city.nameOf(district))], ` · window to ${clock(seconds(first.window_end))}`),
    caution,
    element("h3", kindName(first.kind)),
    value(first, "span.figure"),
    verdicts,
  );
  const sensor = ({ id: name, kind }) => link("sensor", name, kind, [name, element("span.quiet", ` ${kindName(kind)}`)]);
  fill(
    "evidence",
    ...others.map((row) => [element("h3", kindName(row.kind)), ...value(row, "b")]),
    sensors.length && [element("h3", "Sensors here"), chips("sensors here", sensors, SENSORS_SHOWN, sensor)],
  );
}
