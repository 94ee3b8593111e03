// Elements and wording. Every string becomes a text node, so no id can turn into markup.

import { addressOf } from "./address.js";

/** The kinds that the site has results of, by name: {unit, derived, digits, floor, scale}. */
export const KINDS = new Map();
const NAMES = new Map([["pm25", "PM2.5"], ["pm10", "PM10"], ["no2", "NO₂"]]);
export const REASONS = {
  learning: "There is too little history for a model yet.",
  no_neighbours: "Neither live neighbours nor past readings say enough.",
  unvouched: "The outage is deeper or older than any that the model has been checked on, or the sensor was faulty.",
  never_seen: "It has never reported, and its neighbours do not pin it down.",
  not_live: "The window was filled in afterwards, beyond the model's reach.",
  failed: "The estimator failed. The node's log says why.",
  overloaded: "The node had no time to estimate it.",
};
export const CAUSES = {
  muted: "The operator has muted it.",
  erratic: "Its gateway finds its readings erratic.",
  apart: "It stands far from all its neighbours.",
  gateway: "Its gateway's sensors all stand far from those around them.",
  patch: "It is one of a patch that stands far from all around it.",
  stuck: "It repeats one value.",
  sentinel: "It sends a number that stands for no reading.",
};

export const PHONE = matchMedia("(max-width: 760px)"); // as in map.css

export const byId = (id) => document.getElementById(id);
const present = (children) => children.flat().filter(Boolean);

/** element("p.quiet", "some text", another). Children that are false, null or empty are left out. */
export function element(name, ...children) {
  const [tagName, ...classes] = name.split(".");
  const made = document.createElement(tagName);
  made.classList.add(...classes);
  made.append(...present(children));
  return made;
}

export const tag = (label, look = label) => element(`span.tag.${look}`, label);
export const link = (scope, id, kind, label = id, time = undefined) => Object.assign(element("a", label), { href: addressOf(scope, id, kind, time) });

/** Replaces a panel's content if it differs, and keeps the keyboard's place in it. */
export function fill(id, ...children) {
  const panel = byId(id), fresh = panel.cloneNode();
  fresh.append(...present(children));
  if (fresh.isEqualNode(panel)) return;
  const controls = () => [...panel.querySelectorAll("a, button")], same = (a, b) => (a.href ?? a.value) === (b.href ?? b.value);
  const before = controls(), focused = before.find((each) => each === document.activeElement);
  panel.replaceChildren(...fresh.childNodes);
  if (!focused) return;
  // One district may be listed under several rules. If it has gone, its place in the list is kept.
  const now = controls(), alike = now.filter((each) => same(each, focused));
  const twin = alike[before.filter((each) => same(each, focused)).indexOf(focused)] ?? alike[0];
  (twin ?? now[Math.min(before.indexOf(focused), now.length - 1)])?.focus({ preventScroll: true });
}

/** The names of the lists that the reader has opened in full. */
export const unfolded = new Set();

/** Elements for the first `most` items, and a button that shows them all. */
export function listed(name, items, most, make) {
  if (items.length <= most) return items.map(make);
  const all = unfolded.has(name), toggle = element("button.more", all ? "Show fewer" : `Show all ${count(items.length)}`);
  return [...(all ? items : items.slice(0, most)).map(make), Object.assign(toggle, { value: name })];
}

/** A list of names and what goes with each. One with nothing is left out. */
export function facts(byName) {
  const given = Object.entries(byName).filter(([, fact]) => fact);
  return given.length && element("dl", given.flatMap(([name, fact]) => [element("dt", name), element("dd", fact)]));
}

export const chips = (...list) => element("div.chips", listed(...list));

export const count = (n) => n.toLocaleString("en");
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const seconds = (time) => Date.parse(time) / 1000;
export const kindName = (kind) => NAMES.get(kind) ?? kind[0].toUpperCase() + kind.slice(1).replaceAll("_", " ");
const digits = (kind) => KINDS.get(kind)?.digits ?? 1;
export const figure = (value, kind) => value.toFixed(digits(kind));
export const amount = (value, kind) => `${figure(value, kind)} ${KINDS.get(kind)?.unit ?? ""}`;
export const clock = (s) => new Date(s * 1000).toLocaleTimeString("en-GB");
export const moment = (s) => (Date.now() / 1000 - s < 43200 ? clock(s) : new Date(s * 1000).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" }));
export const statusOf = (row) => (row.status !== "partial" ? row.status : row.observed ? "partly estimated" : "estimated");

/** Never 100% or 0% by rounding. */
export const percent = (share) =>
  `${share > 0 && share < 1 ? Math.min(99, Math.max(1, Math.round(100 * share))) : 100 * share}%`;

/** A slow device is seldom heard even if all is well, so a district of those goes by how many are on time. */
export const liveShare = (row) => row.on_time ?? row.observed;
export const heardText = ({ observed, on_time }) =>
  `${percent(observed)} heard${on_time == null ? "" : `, ${on_time === 1 ? "none" : percent(1 - on_time)} overdue`}`;
export const distance = (metres) => (metres < 1000 ? `${Math.round(metres)} m` : `${(metres / 1000).toFixed(1)} km`);

/** A bound's lower end. An estimate is not shown to reach below what air can hold, though a sensor may read so. */
export function lowEnd({ mean, lo }, kind) {
  const floor = KINDS.get(kind)?.floor ?? -Infinity;
  return mean >= floor ? Math.max(lo, floor) : lo;
}

/** Rounded outwards, so that it claims no more than was published. */
export function bound(row, kind) {
  const scale = 10 ** digits(kind);
  return `${figure(Math.floor(lowEnd(row, kind) * scale) / scale, kind)} to ${figure(Math.ceil(row.hi * scale) / scale, kind)}`;
}

/** The words for a result, beside its colour on the map. */
export function category(row) {
  const { scale } = KINDS.get(row.kind) ?? {}, swatch = element("i");
  if (!scale || row.mean === null) return null;
  swatch.style.background = scale.colour(row);
  return element("span.category", swatch, scale.words(row));
}

/** Nothing if it would only repeat the bound. */
export function likelyRange(row) {
  const likely = row.likely_lo != null && bound({ mean: row.mean, lo: row.likely_lo, hi: row.likely_hi }, row.kind);
  return likely && likely !== bound(row, row.kind) && element("p", `Likely ${likely}, if nothing unseen is happening`);
}

/** For a rule's terms, which rounding would misstate. */
export const exactDuration = (s) => (s >= 7200 && s % 3600 === 0 ? `${s / 3600} h` : s >= 120 && s % 60 === 0 ? `${s / 60} min` : `${s} s`);

export function duration(s) {
  if (s < 120) return `${Math.round(s)} s`;
  return s < 7200 ? `${Math.round(s / 60)} min` : `${Math.round(s / 3600)} h`;
}
