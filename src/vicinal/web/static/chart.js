// Draws a History: the value, its bound, what late data replaced, and in the demo the truth.

import { ACCENT, ALARM } from "./scale.js";
import { bound, byId, clock, element, figure, fill, lowEnd, plural, statusOf } from "./text.js";

const [TIME, OLD_HI, OLD_LO, HI, LO, MEAN, REVISED, TRUTH] = [0, 1, 2, 3, 4, 5, 6, 7];
const HEIGHT_PX = 190;
const STEPS_MIN = 6;
const NEAR = 8; // the first rule's threshold is drawn, even if calm, within this many of the data's own heights

export class Chart {
  #plot = null;
  #history = null;
  #lines = [];
  #thresholds = []; // those that the axis is stretched to hold

  show(history) {
    this.#history = history;
    this.#draw();
  }

  /** `lines` are those of the rules whose thresholds apply, most pressing first. They may come after the history. */
  mark(lines) {
    const gist = (all) => JSON.stringify(all.map(({ rule, stage, terms }) => [rule, stage, terms.threshold]));
    if (gist(lines) === gist(this.#lines)) return;
    this.#lines = lines;
    if (this.#history) this.#draw();
  }

  #draw() {
    const history = this.#history, lines = this.#lines;
    const starts = [], { rows, replaced, truth } = history, revised = new Set(history.revised);
    const firstS = history.hourly ? history.startS : Math.max(history.startS, Math.min(...rows.keys(), history.endS - STEPS_MIN * history.stepS));
    for (let s = firstS; s < history.endS; s += history.stepS) starts.push(s);
    const column = (held, field) => starts.map((s) => held.get(s)?.[field] ?? null);
    const lows = (held) => starts.map((s) => (held.get(s)?.lo == null ? null : lowEnd(held.get(s), history.kind)));
    const data = [
      starts.map((s) => s + history.stepS),
      column(replaced, "hi"),
      lows(replaced),
      column(rows, "hi"),
      lows(rows),
      column(rows, "mean"),
      starts.map((s) => (revised.has(s) ? rows.get(s).mean : null)),
      starts.map((s) => truth.get(s) ?? null),
    ];
    const values = data.slice(1).flat().filter((value) => value !== null), low = Math.min(...values), high = Math.max(...values);
    const gap = ({ terms: { threshold } }) => Math.max(threshold - high, low - threshold);
    const near = (line) => line.stage !== "under" || gap(line) < (line === lines[0] ? NEAR : 0.2) * (high - low);
    this.#thresholds = lines.filter(near).map(({ terms }) => terms.threshold);
    const [least, most] = this.#range(...(values.length ? [low, high] : [null, null]));
    const isOn = ({ terms: { threshold } }) => least <= threshold && threshold <= most;
    (this.#plot ??= this.#make()).setData(data);
    const key = (name, label) => element("span", element(`i.${name}`), label);
    fill(
      "key",
      key("value", "value"),
      key("bound", "95% bound"),
      revised.size && element("span", "● late data"),
      replaced.size && key("replaced", "bound it replaced"),
      truth.size && key("truth", "truth"),
      lines.map((line) => key("threshold", `${line.rule} ${line.terms.threshold}${isOn(line) ? "" : ", off the chart"}`)),
    );
    this.#describe();
  }

  clear(note) {
    this.#history = null;
    this.#lines = [];
    this.#thresholds = [];
    this.#plot?.setData(this.#plot.data.map(() => []));
    fill("key");
    fill("chart-note", note);
  }

  /** The period under the pointer, or else a summary. */
  #describe() {
    const history = this.#history, index = this.#plot.cursor.idx;
    if (!history) return;
    const endS = this.#plot.data[TIME][index], startS = endS - history.stepS, row = history.rows.get(startS);
    const told = (r) =>
      r.mean === null ? "unknown" : `${figure(r.mean, history.kind)} (${r.lo < r.hi ? bound(r, history.kind) : statusOf(r)})`;
    if (row) {
      const before = history.replaced.get(startS);
      const version = `version ${row.version}${before ? `; was ${told(before)}` : ""}`;
      return fill("chart-note", `${clock(endS)}: ${told(row)}, ${version}`);
    }
    const period = history.hourly ? "hour" : "window", revised = history.revised.length;
    const unknown = [...history.rows.values()].filter((each) => each.mean === null).length;
    const parts = [plural(history.rows.size, period), unknown && `${unknown} unknown`, revised && `${revised} revised by late data`];
    if (history.filledIn.size) parts.push(`without ${history.filledIn.size} published later`);
    const young = history.hourly && unknown === history.rows.size && ". No hour has enough readings yet";
    fill("chart-note", parts.filter(Boolean).join(", "), young, history.incomplete && ". Older results cannot be confirmed just now");
  }

  #make() {
    const holder = byId("chart"), size = () => ({ width: holder.clientWidth, height: HEIGHT_PX });
    const plain = { points: { show: false } }, series = [{}];
    series[OLD_HI] = series[OLD_LO] = { ...plain, stroke: "#9aa3ad", width: 0.5 };
    series[HI] = series[LO] = { ...plain, stroke: "#d98e1f", width: 0.5 };
    series[MEAN] = { stroke: ACCENT, width: 2, points: { show: false, filter: lonePoints, size: 4, fill: ACCENT } };
    series[REVISED] = { stroke: ACCENT, paths: () => null, points: { show: true, size: 6, fill: ACCENT } };
    series[TRUTH] = { ...plain, stroke: "#000", width: 1, dash: [4, 3] };
    const axis = { stroke: "#566270", grid: { stroke: "#eef1f3", width: 1 }, ticks: { show: false } };
    const times = (_, ticks, __, ___, stepS) => ticks.map((s) => clock(s).slice(0, stepS < 60 ? 8 : 5));
    const options = {
      ...size(),
      series,
      bands: [
        { series: [OLD_HI, OLD_LO], fill: "#9aa3ad55" },
        { series: [HI, LO], fill: "#e69f0055" },
      ],
      axes: [{ ...axis, size: 28, space: 56, values: times }, { ...axis, size: 46 }],
      scales: { y: { range: (_, low, high) => this.#range(low, high) } },
      legend: { show: false },
      cursor: { y: false, drag: { x: false }, points: { show: false } },
      hooks: { setCursor: [() => this.#plot && this.#describe()], draw: [(plot) => this.#drawThresholds(plot)] },
    };
    const plot = new uPlot(options, series.map(() => []), holder);
    new ResizeObserver(() => plot.setSize(size())).observe(holder);
    holder.addEventListener("keydown", (event) => this.#step(event));
    holder.addEventListener("focus", () => (byId("chart-note").ariaLive = "polite"));
    holder.addEventListener("blur", () => {
      byId("chart-note").ariaLive = "off";
      plot.setCursor({ left: -1, top: -1 });
    });
    return plot;
  }

  #range(low, high) {
    const ends = [low, high, ...this.#thresholds].filter((value) => value !== null);
    return ends.length ? uPlot.rangeNum(Math.min(...ends), Math.max(...ends), 0.1, true) : [0, 1];
  }

  #drawThresholds(plot) {
    plot.ctx.fillStyle = ALARM;
    const { min, max } = plot.scales.y;
    for (const threshold of this.#lines.map(({ terms }) => terms.threshold).filter((each) => min <= each && each <= max)) {
      plot.ctx.fillRect(plot.bbox.left, plot.valToPos(threshold, "y", true) - uPlot.pxRatio / 2, plot.bbox.width, 1.5 * uPlot.pxRatio);
    }
  }

  /** The arrow keys move the cursor, starting from the newest period. */
  #step(event) {
    const plot = this.#plot, times = plot.data[TIME], step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    if (!step || !times.length) return;
    event.preventDefault();
    const index = Math.max(0, Math.min(times.length - 1, (plot.cursor.idx ?? times.length) + step));
    plot.setCursor({ left: plot.valToPos(times[index], "x"), top: 1 });
  }
}

/** A value between two gaps has no line, so it needs a point. */
function lonePoints(plot, series) {
  const values = plot.data[series];
  return values.flatMap((value, i) => (value !== null && values[i - 1] == null && values[i + 1] == null ? [i] : []));
}
