// Elements and wording. Every string becomes a text node, so no id can turn into markup.

export const KINDS = {
  temperature: { name: "Temperature", unit: "°C", digits: 2 },
  pm25: { name: "PM2.5", unit: "µg/m³", digits: 1 },
  noise: { name: "Noise", unit: "dB", digits: 1 },
};
export const STATUSES = { exact: "exact", partial: "partly estimated", unknown: "unknown" };
export const REASONS = {
  learning: "There is too little history for a model yet.",
  no_neighbours: "Neither live neighbours nor past readings say enough.",
  unvouched: "The hole is deeper or older than any that the model has been checked on.",
  never_seen: "It has never reported, and its neighbours do not pin it down.",
  not_live: "The window was filled in afterwards, beyond the model's reach.",
  failed: "The estimator failed. The node's log says why.",
};

export const byId = (id) => document.getElementById(id);
const present = (children) => children.flat().filter(Boolean);

/** element("p.quiet", "some text", another). Children that are false, null or empty are left out. */
export function element(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const made = document.createElement(tag);
  made.classList.add(...classes);
  made.append(...present(children));
  return made;
}

export function button(label, action) {
  const made = element("button", label);
  made.addEventListener("click", action);
  return made;
}

/** Replaces a panel's content if it differs, and keeps the keyboard's place in it. */
export function fill(id, ...children) {
  const panel = byId(id), fresh = panel.cloneNode();
  fresh.append(...present(children));
  if (fresh.isEqualNode(panel)) return;
  const focused = panel.contains(document.activeElement) ? document.activeElement.textContent : null;
  panel.replaceChildren(...fresh.childNodes);
  [...panel.querySelectorAll("button")].find((b) => b.textContent === focused)?.focus({ preventScroll: true });
}

/** Links for the first `most` ids. */
export const chips = (ids, most, action) =>
  element(
    "div.chips",
    ids.slice(0, most).map((id) => button(id, () => action(id))),
    ids.length > most && element("span.quiet", `and ${count(ids.length - most)} more`),
  );

export const count = (n) => n.toLocaleString("en");
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const seconds = (time) => Date.parse(time) / 1000;
export const figure = (value, kind) => value.toFixed(KINDS[kind].digits);
export const clock = (s) => new Date(s * 1000).toLocaleTimeString("en-GB");
export const moment = (s) => (Date.now() / 1000 - s < 43200 ? clock(s) : new Date(s * 1000).toLocaleString());

/** Never 100% or 0% by rounding. */
export const percent = (share) =>
  `${share > 0 && share < 1 ? Math.min(99, Math.max(1, Math.round(100 * share))) : 100 * share}%`;

/** Rounded outwards, so that it claims no more than was published. */
export function bound({ lo, hi }, kind) {
  const scale = 10 ** KINDS[kind].digits;
  return `${figure(Math.floor(lo * scale) / scale, kind)} to ${figure(Math.ceil(hi * scale) / scale, kind)}`;
}

export function duration(s) {
  if (s < 120) return `${Math.round(s)} s`;
  return s < 7200 ? `${Math.round(s / 60)} min` : `${Math.round(s / 3600)} h`;
}
