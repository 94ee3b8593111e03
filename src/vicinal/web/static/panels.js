// The lists beside the map, and the notice that what is shown is out of date.

import { state } from "./address.js";
import { KINDS, PHONE, amount, bound, byId, category, chips, clock, count, duration, element, figure, fill, kindName } from "./text.js";
import { heardText, link, listed, moment, percent, plural, tag } from "./text.js";

const GATEWAYS_SHOWN = 12, SUSPECTS_SHOWN = 6, DISTRICTS_SHOWN = 16, ESTIMATED_SHOWN = 5, ESTIMATED_ON_PHONE = 2, LAPSED_NAMED = 3;

export function showFreshness(city, nodes) {
  const closeS = city.closeS, waiting = city.cells.filter((cell) => !cell.frame && !cell.filledIn).length;
  const live = state.time === null, { lapsedDistricts: lapsed, filledIn } = city;
  const since = closeS === null || !live ? "" : ` The oldest values are from ${moment(closeS)}, ${duration(city.nowS - closeS)} ago.`;
  let problem = "";
  if (!nodes.connected) problem = `Not live: no central node answers for the whole city.${since} Still trying.`;
  else if (live && closeS !== null && city.overdue(closeS)) problem = `Out of date: a newer window is overdue.${since}`;
  else if (closeS === null && city.cells.some(({ unread }) => unread)) problem = "Not known: too few nodes answer for this time. Still trying.";
  const stale = Boolean(problem) && !(closeS === null && nodes.starting), [worst] = city.risk?.lines ?? [];
  const news = { alert: "Alert – ", clearing: "Alert – ", pending: "Past a threshold – ", warning: "Warning – ", dark: "Dark – " }[worst?.stage] ?? "";
  document.body.classList.toggle("stale", stale);
  document.title = `${stale ? "Not live – " : !live ? "Past – " : news && worst.exercise ? `Exercise: ${news}` : news}Vicinal`;
  const names = (districts) => `${districts.slice(0, LAPSED_NAMED).map(({ name }) => name).join(", ")}${districts.length > LAPSED_NAMED ? " and others" : ""}`;
  const notices = [
    lapsed.length && `Nothing is known of ${plural(lapsed.length, "district")}, whose nodes do not answer: ${names(lapsed)}.${live ? " The rest is live." : ""}`,
    filledIn.length && `Nothing was known then of ${plural(filledIn.length, "district")}: ${names(filledIn)}. "Known now" has the values that were published later.`,
  ].filter(Boolean);
  byId("stale").hidden = !stale && !notices.length;
  fill("stale", problem || notices.join(" "));
  const window = closeS === null ? `no window${live ? " yet" : ""}` : `window to ${live ? clock(closeS) : moment(closeS)}`;
  const rest = closeS !== null && waiting ? ` · waiting for ${plural(waiting, "cell")}` : "";
  if (city.site) fill("link", `${stale ? "Not live" : live ? "Live" : `The past, as known ${state.known}`} · ${window}${rest} · node ${city.site.node}`);
  return stale;
}

export function showGateways(city) {
  const silent = city.silentGateways.sort();
  fill(
    "gateways",
    city.closeS !== null && city.hasGateways && [
      element("h2", silent.length ? plural(silent.length, "silent gateway") : city.isWhole ? "No silent gateways" : "Silent gateways"),
      !city.isWhole && element("p.quiet", "Not known for the districts that have no window."),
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
  const lack = city.lacksSuspects && element("p.quiet", "Where late data has come, not all of that time's suspects were recorded.");
  fill("suspects", (suspects.length || lack) && [element("h2", suspects.length ? plural(suspects.length, "suspect sensor") : "Suspect sensors"), lack, ...table(rows)]);
}

/** How sure each district is that is not exact. */
export function showEstimated(city, kind) {
  const rows = city.estimated(kind);
  const line = (row) => {
    const value = row.mean === null ? tag("unknown") : element("b", `≈ ${amount(row.mean, row.kind)}`);
    const heard = element("span.quiet", row.kind !== kind && `${kindName(row.kind)}: `, `${heardText(row)} `, category(row));
    const made = link("district", row.id, row.kind, [element("b", city.nameOf(row.id)), element("span", value), heard, row.mean !== null && element("span.quiet", bound(row, row.kind))]);
    made.classList.add("estimate");
    return made;
  };
  fill("estimated", rows.length && [element("h3", "estimated", element("span.quiet", " with the 95% bound")), ...listed("estimated", rows, PHONE.matches ? ESTIMATED_ON_PHONE : ESTIMATED_SHOWN, line)]);
}

/** Unknown ones first, and then the highest. */
export function showDistricts(city, kind) {
  const rows = [...city.rows(kind).values()].sort((a, b) => (b.mean ?? 1e9) - (a.mean ?? 1e9));
  const line = (row) =>
    element(
      "tr",
      element("td", link("district", row.id, kind, city.nameOf(row.id)), " ", category(row)),
      element("td", row.mean === null ? tag("unknown") : figure(row.mean, kind)),
      element("td.quiet", row.status === "partial" ? bound(row, kind) : row.status === "exact" && "exact"),
      element("td.quiet", percent(row.observed)),
    );
  const head = element("tr", ["District", KINDS.get(kind).unit, "95% bound", "Heard"].map((label) => element("th", label)));
  fill(
    "districts",
    element("h2", `${kindName(kind)} in every district `, element("span.quiet", `(${count(rows.length)})`)),
    rows.length && table([head, ...listed("districts", rows, DISTRICTS_SHOWN, line)]),
  );
}

/** A table of the rows that `listed` gives, and then its button. */
export function table(items) {
  const { TR = [], BUTTON = [] } = Object.groupBy(items, (item) => item.tagName);
  return [element("table", TR), ...BUTTON];
}
