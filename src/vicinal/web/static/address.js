// The reader's choices live in the page's address, so that a link, a reload and the Back button all work.

export const SCOPES = ["district", "sensor", "gateway"];
const OPTIONS = { mode: ["value", "status", "truth"], span: ["short", "long", "day"] };

export const state = { choice: null, kind: null, mode: "value", span: "short", at: null, evidence: null };

/** The address of a choice. What it leaves out stays as it is. */
export const addressOf = (scope, id, kind) => `#${new URLSearchParams({ [scope]: id, ...(kind && { kind }) })}`;

let known = null; // the address as it was last read or written

export function readAddress() {
  known = location.hash;
  const given = new URLSearchParams(location.hash.slice(1)), scope = SCOPES.find((each) => given.has(each));
  const at = given.get("at")?.split(",").map(Number);
  state.choice = scope ? { scope, id: given.get(scope) } : null;
  state.kind = given.get("kind") ?? state.kind;
  state.at = at?.length === 3 && at.every(Number.isFinite) ? at : null;
  for (const [name, allowed] of Object.entries(OPTIONS)) {
    if (allowed.includes(given.get(name))) state[name] = given.get(name);
  }
}

/** A choice that the page only suggested is left out. A link that is followed, but not yet read, is left alone. */
export function writeAddress() {
  if (location.hash !== known) return;
  const { choice, kind, mode, span, at } = state;
  const chosen = choice && !choice.suggested && { [choice.scope]: choice.id };
  const hash = `#${new URLSearchParams({ ...chosen, kind, mode, span, ...(at && { at }) })}`.replaceAll("%2C", ",");
  if (hash !== location.hash) history.replaceState(null, "", hash);
  known = location.hash;
}
