// The lists beside the map, and the notice that what is shown is out of date.

import { KINDS, bound, button, byId, chips, clock, count, duration, element, figure, fill } from "./text.js";
import { moment, percent, plural, seconds } from "./text.js";

const SEVERITIES = ["extreme", "severe", "moderate", "minor"];
const GATEWAYS_SHOWN = 12;

export function showFreshness(city, nodes) {
  const closeS = city.closeS, waiting = city.cells.filter((cell) => !cell.frame).length;
  const since = closeS === null ? "" : ` The oldest values are from ${moment(closeS)}, ${duration(city.nowS - closeS)} ago.`;
  let problem = "";
  if (!nodes.connected) problem = `Not live: no central node answers for the whole city.${since} Still trying.`;
  else if (closeS !== null && city.overdue(closeS)) problem = `Out of date: a newer window is overdue.${since}`;
  const starting = closeS === null && performance.now() < 5000;
  const stale = Boolean(problem) && !starting;
  document.body.classList.toggle("stale", stale);
  document.title = stale ? "Not live – Vicinal" : `${city.alerts?.open.length ? "Alert – " : ""}Vicinal`;
  byId("stale").hidden = !stale;
  fill("stale", problem);
  const window = closeS === null ? "no window yet" : `window to ${clock(closeS)}`;
  const rest = closeS !== null && waiting ? ` · waiting for ${plural(waiting, "cell")}` : "";
  if (city.site) fill("link", `${stale ? "Not live" : "Live"} · ${window}${rest} · node ${city.site.node}`);
  return stale;
}

/** No alerts is an all-clear only if every district has a fresh verdict. */
export function showAlerts(city, stale, choose) {
  if (!city.alerts) return fill("alerts", element("h2", "Alerts are not known yet"));
  const { open } = city.alerts, blind = new Set([...city.alerts.stale, ...city.alerts.unavailable]);
  const old = stale || city.alertsOverdue;
  const rank = (alert) => SEVERITIES.indexOf(alert.severity);
  const item = (alert) =>
    element(
      alert.rule === "dark" ? "li.dark" : "li",
      button(`${alert.district}: ${alert.rule}`, () => choose({ scope: "district", id: alert.district }, alert.terms?.kind)),
      element("span.quiet", ` ${alert.severity}, since ${moment(seconds(alert.opened))}`),
      alert.lacking_data && element("span.tag.unknown", "lacking data"),
      element("div.quiet", alert.summary),
    );
  const none = old || blind.size ? "No alerts known" : "No open alerts";
  fill(
    "alerts",
    element("h2", open.length ? plural(open.length, "open alert") : none),
    old && element("p.warning", "This list is out of date. It is not an all-clear."),
    !old && blind.size && element("p.warning", `No fresh verdict for ${plural(blind.size, "district")}. This is not an all-clear.`),
    open.length && element("ul", [...open].sort((a, b) => rank(a) - rank(b)).map(item)),
  );
}

export function showGateways(city, goTo) {
  const silent = city.silentGateways.sort();
  fill(
    "gateways",
    city.closeS !== null && element("h2", silent.length ? plural(silent.length, "silent gateway") : "No silent gateways"),
    chips(silent, GATEWAYS_SHOWN, (id) => goTo(city.gatewayAt(id))),
  );
}

/** Unknown ones first, and then the highest. */
export function rankedRows(city, kind) {
  return [...city.rows(kind).values()].sort((a, b) => (b.mean ?? 1e9) - (a.mean ?? 1e9));
}

export function showDistricts(city, kind, choose) {
  const rows = rankedRows(city, kind), { name, unit } = KINDS[kind];
  const line = (row) =>
    element(
      "tr",
      element("td", button(row.id, () => choose({ scope: "district", id: row.id }))),
      element("td", row.mean === null ? element("span.tag.unknown", "unknown") : figure(row.mean, kind)),
      element("td.quiet", row.status === "partial" ? bound(row, kind) : row.status === "exact" && "exact"),
      element("td.quiet", percent(row.observed)),
    );
  const head = element("tr", ["District", unit, "95% bound", "Heard"].map((label) => element("th", label)));
  fill(
    "districts",
    element("h2", `${name} by district `, element("span.quiet", `(${count(rows.length)})`)),
    rows.length && element("table", head, rows.map(line)),
  );
}
