// Silent, weak and drifting devices, as `vicinal devices` lists them. A node checks only once a reader asks.

import { state } from "./address.js";
import { paced } from "./nodes.js";
import { table } from "./panels.js";
import { KINDS, count, element, facts, fill, kindName, link, listed, moment, percent, plural } from "./text.js";

const SHOWN = 5, RUNNING_MS = 1500, IDLE_MS = 60000;
const DRIFT = {
  moved: "It has moved from its neighbours",
  far: "It is far from its neighbours",
  steady: "Steady",
  sparse: "Not known: it has too few neighbours",
  unlike_neighbours: "Not known: its neighbours are too unlike it",
  too_few_hours: "Not known: this week has too few hours",
  learning: "Not known in its first three weeks",
};

const minute = (s) => moment(s).replace(/:\d\d$/, "");
const heard = (row) => (row.last_heard === null ? "never, or not in 70 days" : minute(row.last_heard));
const signed = (value) => `${value > 0 ? "+" : ""}${value.toFixed(1)}`;

function level({ ratio, ratio_change, difference, difference_change, kind }) {
  if (ratio !== null) return `×${ratio.toFixed(2)}${ratio_change === null ? "" : `, was ×${(ratio / ratio_change).toFixed(2)}`}`;
  return difference === null ? "" : `${signed(difference)} ${KINDS.get(kind)?.unit ?? ""}${difference_change === null ? "" : `, was ${signed(difference - difference_change)}`}`;
}

const LISTS = {
  silent: { title: "silent for 3 hours", heading: "Last hour heard", fact: heard },
  unheard: { title: "never heard, or not in 70 days", heading: "District", fact: (row) => row.district_id, onlyIfAny: true },
  cut_off: { title: "more silent with their whole gateway", heading: "Gateway", fact: (row) => row.gateway_id, onlyIfAny: true },
  weak: { title: "more sent under 75% this week", heading: "Capture", fact: (row) => percent(row.capture) },
  drifting: { title: "drifting", heading: "Against neighbours", fact: level },
};

export class Devices {
  #nodes;
  #changed;
  #wanted = false;
  #asked = null; // the query that was last sent, as text
  #answer = null; // {query, running, failed, found} or {query, problem}
  #timer = 0;
  #load = paced(() => this.#read(), 100);

  constructor(nodes, changed) {
    this.#nodes = nodes;
    this.#changed = changed;
    document.addEventListener("click", ({ target }) => {
      if (!target.matches("button.check")) return;
      this.#wanted = true;
      changed();
    });
  }

  get #query() {
    return { kind: state.kind, ...(state.choice?.scope === "sensor" && { id: state.choice.id }) };
  }

  async #read() {
    const query = this.#query;
    clearTimeout(this.#timer);
    try {
      this.#answer = { query, ...(await this.#nodes.get("/map/devices", query)) };
    } catch (error) {
      if (error.status !== 400) throw error;
      this.#answer = { query, problem: `No check: ${error.message}.` };
    }
    this.#timer = setTimeout(this.#load, this.#answer.running ? RUNNING_MS : IDLE_MS);
    this.#changed();
  }

  draw() {
    const query = this.#query, live = state.time === null;
    if (this.#wanted && this.#asked !== (this.#asked = JSON.stringify(query))) this.#load();
    const { found, failed, running, problem } = this.#answer?.query.kind === query.kind ? this.#answer : {};
    const start = () => !this.#wanted && element("button.check", "Check for silence and drift");
    const trouble = () => (problem || (failed && !running)) && element("p.problem", problem ?? "The last check failed. The node's log says why.");
    const waiting = () => this.#wanted && !found && !trouble() && element("p.quiet", "Checking…");
    fill("devices", live && [element("h2", "Devices"), start(), trouble(), waiting(), ...(found ? this.#lists(found) : [])]);
    const row = found?.chosen.find((each) => each.sensor_id === query.id);
    fill("health", live && query.id !== undefined && [start(), trouble(), waiting(), ...(row ? this.#facts(row, found) : [])]);
  }

  #lists({ made_s, sensors, untold, lists }) {
    const list = ([name, { title, heading, fact, onlyIfAny }]) => {
      const { count: all = 0, rows } = lists[name] ?? {}; // A node of an earlier release lacks some.
      if (onlyIfAny && !all) return [];
      const line = (row) => element("tr", element("td", link("sensor", row.sensor_id, row.kind)), element("td.quiet", fact(row)));
      return [
        element("h3", `${count(all)} ${title}`),
        ...(all ? table([element("tr", element("th", "Sensor"), element("th", heading)), ...listed(`${name} devices`, rows, SHOWN, line)]) : []),
        all > rows.length && element("p.quiet", `The map lists ${rows.length}. The command "vicinal devices" lists them all.`),
      ];
    };
    return [
      element("p.quiet", `Of ${plural(sensors, `${kindName(state.kind)} sensor`)}, at ${moment(made_s)}.`),
      ...Object.entries(LISTS).flatMap(list),
      untold && element("p.quiet", `Of ${count(untold)}, drift cannot be told.`),
    ];
  }

  #facts(row, { made_s }) {
    const drift = [DRIFT[row.drift_reason], level(row)].filter(Boolean).join(": ");
    return [
      element("h3", `As checked at ${moment(made_s)}`),
      // The panel above says it, and more freshly, of a sensor that was heard lately.
      facts({ "Last heard": !state.heardLately && heard(row), "Week's capture": row.capture !== null && percent(row.capture), Drift: drift }),
    ];
  }
}
