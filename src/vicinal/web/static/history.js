// One district's or sensor's past. It has the estimates that late data has replaced.

import { seconds } from "./text.js";

export const HOUR_S = 3600;
const WINDOWS = { short: 60, long: 360 }; // the longer is one page of the API

export const spanS = (span, windowS) => (span === "day" ? 24 * HOUR_S : WINDOWS[span] * windowS);

export class History {
  rows = new Map(); // by start, as are the next two
  replaced = new Map();
  truth = new Map();
  filledIn = new Set(); // the starts that are left out, since nobody could read them at their time
  incomplete = false; // whether too few nodes were up to confirm older results
  #due = [0, Infinity]; // the starts that are to be read again

  constructor({ scope, id }, kind, stat, span, windowS, view) {
    Object.assign(this, { scope, id, kind, stat, view, hourly: span === "day", spanS: spanS(span, windowS) });
    this.stepS = this.hourly ? HOUR_S : windowS;
  }

  /** Notes that the windows that start in this range may have changed. */
  doubt(fromS, toS) {
    this.#due = [Math.min(this.#due[0], fromS), Math.max(this.#due[1], toS)];
  }

  /** Reads what is in doubt, within the span that ends at `endS`. */
  async update(nodes, endS, withTruth) {
    const [fromS, toS] = this.#due, { scope, id, kind } = this;
    // As first published, the hour that was still running would be read to its end.
    if (this.view) endS = Math.floor(endS / this.stepS) * this.stepS;
    this.endS = Math.ceil(endS / this.stepS) * this.stepS;
    this.startS = this.endS - this.spanS;
    const range = { id, kind, from: Math.max(fromS, this.startS), to: Math.min(toS, endS) };
    this.#due = toS > endS ? [endS, toS] : [Infinity, 0];
    if (range.from >= range.to) return;
    try {
      const whole = await this.#read(nodes, range);
      if (whole) await this.#readReplaced(nodes, range);
      else this.doubt(range.from, range.to);
      this.incomplete = !whole;
      if (withTruth && !this.hourly) {
        const truth = await nodes.get("/map/truth", { ...range, scope });
        for (const [startS, value] of Object.entries(truth)) this.truth.set(Number(startS), value);
      }
    } catch (error) {
      this.doubt(range.from, range.to);
      throw error;
    }
    for (const held of [this.rows, this.replaced, this.truth]) {
      for (const startS of held.keys()) if (startS < this.startS) held.delete(startS);
    }
  }

  /** Reads as much of the range as the nodes can confirm, and returns whether that was all. */
  async #read(nodes, range) {
    try {
      const query = { ...range, ...this.view, stat: this.stat, step: this.hourly ? "hour" : "window" };
      const { results } = await nodes.get(`/map/${this.scope}s/history`, query);
      if (this.view && !this.hourly) {
        const { id, from, to } = range;
        for (const startS of await nodes.get("/map/filled-in", { scope: this.scope, id, from, to })) this.filledIn.add(startS);
      }
      for (const row of results) if (!this.filledIn.has(seconds(row.window_start))) this.#take(row);
      return true;
    } catch (error) {
      if (!error.readableFrom) throw error;
      const from = seconds(error.readableFrom);
      if (range.from < from && from < range.to) await this.#read(nodes, { ...range, from });
      return false;
    }
  }

  /** Late data may have come before this page looked. */
  async #readReplaced(nodes, { id, kind, from, to }) {
    const unseen = this.revised.filter((startS) => from <= startS && startS < to && !this.replaced.has(startS));
    if (!unseen.length) return;
    const range = { id, kind, from: Math.min(...unseen), to: Math.max(...unseen) + this.stepS };
    const { results } = await nodes.get(`/map/${this.scope}s/history`, { ...range, stat: this.stat, view: "first" });
    for (const row of results) if (unseen.includes(seconds(row.window_start))) this.replaced.set(seconds(row.window_start), row);
  }

  #take(row) {
    const startS = seconds(row.window_start), before = this.rows.get(startS);
    if (before && before.version >= row.version) return;
    // An hour's version rises with each new window too.
    if (before && !this.hourly && !this.replaced.has(startS)) this.replaced.set(startS, before);
    this.rows.set(startS, row);
  }

  /** The end of the last window or hour with a reading, or null if it holds none. */
  get lastHeardS() {
    const starts = [...this.rows].filter(([, row]) => row.observed > 0).map(([startS]) => startS);
    return starts.length ? Math.max(...starts) + this.stepS : null;
  }

  /** The starts of the windows that late data has revised, seen here or not. */
  get revised() {
    return this.hourly ? [] : [...this.rows].filter(([, row]) => row.version > 1).map(([startS]) => startS);
  }
}
