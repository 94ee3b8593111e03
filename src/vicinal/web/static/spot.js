// The panel of a spot that has no sensor.

import { spotOf, state } from "./address.js";
import { hazards } from "./risk.js";
import { REASONS, amount, bound, category, clock, element, fill, kindName, likelyRange, link, seconds, tag } from "./text.js";

export const SPOT_REASONS = {
  ...REASONS,
  no_neighbours: "No sensor with a value stands near enough to say.",
  unvouched: "Too few sensors have a value to say.",
};

/** `rows` has one for each kind. That on show comes first. */
export function showSpot(city, id, rows) {
  const district = city.districtAt(spotOf(id)), [first, ...others] = rows.toSorted((a, b) => (b.kind === state.kind) - (a.kind === state.kind));
  const value = (row, look) =>
    row.mean === null
      ? [element("p", tag("unknown"), " ", SPOT_REASONS[row.reason] ?? row.reason)]
      : [element("p", element(look, amount(row.mean, row.kind)), " ", category(row), " ", tag("estimated", "partial")), likelyRange(row), element("p.quiet", `95% bound ${bound(row, row.kind)}`)];
  fill(
    "reading",
    element("h2", "This spot"),
    element("div.quiet", id.replace(",", ", "), district && [" · ", link("district", district, null, city.nameOf(district))], ` · window to ${clock(seconds(first.window_end))}`),
    element("h3", kindName(first.kind)),
    value(first, "span.figure"),
    hazards(city, district),
  );
  fill("evidence", ...others.map((row) => [element("h3", kindName(row.kind)), ...value(row, "b")]));
}
