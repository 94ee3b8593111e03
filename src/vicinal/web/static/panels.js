// The lists beside the map, and the notice that what is shown is out of date.

import { KINDS, bound, byId, chips, clock, count, duration, element, figure, fill, kindName } from "./text.js";
import { link, listed, moment, percent, plural, tag } from "./text.js";

const GATEWAYS_SHOWN = 12, SUSPECTS_SHOWN = 6, DISTRICTS_SHOWN = 50;

export function showFreshness(city, nodes) {
  const closeS = city.closeS, waiting = city.cells.filter((cell) => !cell.frame).length;
  const since = closeS === null ? "" : ` The oldest values are from ${moment(closeS)}, ${duration(city.nowS - closeS)} ago.`;
  let problem = "";
  if (!nodes.connected) problem = `Not live: no central node answers for the whole city.${since} Still trying.`;
  else if (closeS !== null && city.overdue(closeS)) problem = `Out of date: a newer window is overdue.${since}`;
  const stale = Boolean(problem) && !(closeS === null && nodes.starting), [worst] = city.risk?.lines ?? [];
  const news = { alert: "Alert – ", clearing: "Alert – ", pending: "Past a threshold – ", warning: "Warning – ", dark: "Dark – " }[worst?.stage] ?? "";
  document.body.classList.toggle("stale", stale);
  document.title = `${stale ? "Not live – " : news && worst.exercise ? `Exercise: ${news}` : news}Vicinal`;
  byId("stale").hidden = !stale;
  fill("stale", problem);
  const window = closeS === null ? "no window yet" : `window to ${clock(closeS)}`;
  const rest = closeS !== null && waiting ? ` · waiting for ${plural(waiting, "cell")}` : "";
  if (city.site) fill("link", `${stale ? "Not live" : "Live"} · ${window}${rest} · node ${city.site.node}`);
  return stale;
}

export function showGateways(city) {
  const silent = city.silentGateways.sort();
  fill(
    "gateways",
    city.closeS !== null && [
      element("h2", silent.length ? plural(silent.length, "silent gateway") : "No silent gateways"),
      chips("silent", silent, GATEWAYS_SHOWN, (id) => link("gateway", id)),
    ],
  );
}

export function showSuspects(city) {
  const line = ({ id, kind, cause, read }) =>
    element(
      "tr",
      element("td", link("sensor", id, kind)),
      element("td", read === null ? "silent" : `${figure(read, kind)} ${KINDS.get(kind)?.unit ?? ""}`),
      element("td.quiet", cause),
    );
  const suspects = city.suspects, rows = listed("suspects", suspects, SUSPECTS_SHOWN, line);
  fill("suspects", suspects.length && [element("h2", plural(suspects.length, "suspect sensor")), ...table(rows)]);
}

/** Unknown ones first, and then the highest. */
export function showDistricts(city, kind) {
  const rows = [...city.rows(kind).values()].sort((a, b) => (b.mean ?? 1e9) - (a.mean ?? 1e9));
  const line = (row) =>
    element(
      "tr",
      element("td", link("district", row.id, kind, city.nameOf(row.id))),
      element("td", row.mean === null ? tag("unknown") : figure(row.mean, kind)),
      element("td.quiet", row.status === "partial" ? bound(row, kind) : row.status === "exact" && "exact"),
      element("td.quiet", percent(row.observed)),
    );
  const head = element("tr", ["District", KINDS.get(kind).unit, "95% bound", "Heard"].map((label) => element("th", label)));
  fill(
    "districts",
    element("h2", `${kindName(kind)} in the newest window `, element("span.quiet", `(${count(rows.length)})`)),
    rows.length && table([head, ...listed("districts", rows, DISTRICTS_SHOWN, line)]),
  );
}

/** A table of the rows that `listed` gives, and then its button. */
function table(items) {
  const { TR = [], BUTTON = [] } = Object.groupBy(items, (item) => item.tagName);
  return [element("table", TR), ...BUTTON];
}
