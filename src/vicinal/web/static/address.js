// The reader's choices live in the page's address, so that a link, a reload and the Back button all work.

export const SCOPES = ["district", "sensor", "gateway", "outage", "place", "point"];
const OPTIONS = { mode: ["value", "status", "truth"], span: ["short", "long", "day"], known: ["then", "now"] };

// `at` is where the map looks. `time` is the Unix time whose last window is on show, or null for the newest.
export const state = { choice: null, kind: null, mode: "value", span: "short", known: "then", at: null, time: null, evidence: null, repairs: null, heardLately: false };

/** Whether the page may show only what had been published at the time on show. */
export const isThen = () => state.time !== null && state.known === "then";

/** A spot's id is its latitude and longitude, to about a metre. */
export const spotId = (degrees) => degrees.map((each) => Number(each.toFixed(5))).join();
export const spotOf = (id) => id.split(",").map(Number);

const timed = (s) => s !== null && { time: new Date(s * 1000).toISOString().replace(".000", "") };
const hashOf = (params) => `#${new URLSearchParams(params)}`.replaceAll("%2C", ",").replaceAll("%3A", ":");

/** The address of a choice. The options that it leaves out stay as they are. */
export const addressOf = (scope, id, kind, time = state.time) => hashOf({ [scope]: id, ...(kind && { kind }), ...timed(time) });

function addressAt(time) {
  const { choice, kind, mode, span, at } = state;
  const chosen = choice && !choice.suggested && { [choice.scope]: choice.id };
  return hashOf({ ...chosen, kind, mode, span, ...(at && { at }), ...timed(time), ...(time !== null && { known: state.known }) });
}

/** Shows the same at another time. */
export const goTo = (time) => (location.hash = addressAt(time));

let known = null; // the address as it was last read or written

export function readAddress() {
  known = location.hash;
  const given = new URLSearchParams(location.hash.slice(1)), scope = SCOPES.find((each) => given.has(each));
  const at = given.get("at")?.split(",").map(Number);
  state.choice = scope ? { scope, id: given.get(scope) } : null;
  state.time = Date.parse(given.get("time")) > 0 ? Date.parse(given.get("time")) / 1000 : null;
  state.kind = given.get("kind") ?? state.kind;
  state.at = at?.length === 3 && at.every(Number.isFinite) ? at : null;
  for (const [name, allowed] of Object.entries(OPTIONS)) {
    if (allowed.includes(given.get(name))) state[name] = given.get(name);
  }
}

/** A choice that the page only suggested is left out. A link that is followed, but not yet read, is left alone. */
export function writeAddress() {
  if (location.hash !== known) return;
  const hash = addressAt(state.time);
  if (hash !== location.hash) history.replaceState(null, "", hash);
  known = location.hash;
}
