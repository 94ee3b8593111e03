// The panel of the chosen district or sensor.

import { Chart } from "./chart.js";
import { History, spanS } from "./history.js";
import { paced } from "./nodes.js";
import { KINDS, REASONS, STATUSES, bound, button, byId, chips, clock, duration, element } from "./text.js";
import { figure, fill, percent, plural, seconds } from "./text.js";

const NEIGHBOURS_SHOWN = 10;
const HISTORIES_KEPT = 20;

function nearestFirst(ids, locate, here) {
  const away = (at) => (at && here ? L.latLng(at).distanceTo(here) : Number.MAX_VALUE);
  return ids.map((id) => ({ id, at: locate(id) })).sort((a, b) => away(a.at) - away(b.at));
}

export class Detail {
  #chart = new Chart();
  #histories = new Map(); // kept, so that a replaced estimate is still there after a look elsewhere
  #app;
  #load = paced(() => this.#read(), 200);
  #reload = paced(() => void this.#load(), 1000); // a backlog brings many notices a second

  /** `app` is {nodes, city, state, choose, draw, view}. */
  constructor(app) {
    this.#app = app;
  }

  /** Call it when the choice, the kind or the span has changed. */
  open() {
    const { state, city } = this.#app;
    if (!state.choice) return;
    state.evidence = null;
    byId("detail").hidden = false;
    for (const input of byId("spans").elements) {
      input.nextElementSibling.textContent = duration(spanS(input.value, city.site.window_s));
    }
    fill("reading", element("h2", state.choice.id), element("p.quiet", "Loading…"));
    fill("evidence");
    this.#chart.clear("Loading…");
    this.#load();
  }

  /** Notes that the windows that start in this range may have changed. */
  doubt(fromS, toS) {
    for (const history of this.#histories.values()) history.doubt(fromS, toS);
    this.#reload();
  }

  async #read() {
    const { nodes, city, state } = this.#app, { choice, kind, span } = state;
    if (!choice) return;
    const current = () => state.choice === choice && state.kind === kind && state.span === span;
    try {
      const { row, evidence } = await this.#newest(choice, kind);
      if (!current()) return;
      if (!row) return this.#showNothing(`It has no ${KINDS[kind].name} sensors.`);
      const history = this.#history(choice, row.kind, span);
      this.#showRow(row, history);
      if (choice.scope === "sensor") this.#showEvidence(row, evidence);
      await history.update(nodes, seconds(row.window_end), city.site.truth);
      if (!current()) return;
      this.#showRow(row, history);
      this.#chart.show(history);
    } catch (error) {
      if (error.status === 404) return current() && this.#showNothing(`Nothing to show: ${error.message}.`);
      fill("chart-note", element("span.warning", "This panel could not be updated. Trying again."));
      throw error;
    }
  }

  async #newest({ scope, id }, kind) {
    const params = scope === "sensor" ? { explain: true } : { kind };
    const { results, evidence } = await this.#app.nodes.get(`/map/${scope}s`, { id, stat: "avg", ...params });
    return { row: results[0], evidence };
  }

  #history(choice, kind, span) {
    const key = JSON.stringify([choice.scope, choice.id, kind, span]), kept = this.#histories;
    const history = kept.get(key) ?? new History(choice, kind, span, this.#app.city.site.window_s);
    kept.delete(key);
    kept.set(key, history);
    if (kept.size > HISTORIES_KEPT) kept.delete(kept.keys().next().value);
    return history;
  }

  #showNothing(why) {
    fill("reading", element("h2", this.#app.state.choice.id), element("p", why));
    fill("evidence");
    this.#chart.clear("");
  }

  #showRow(row, history) {
    const { city, choose } = this.#app, { name, unit } = KINDS[row.kind];
    const home = row.scope === "sensor" && city.sensor(row.id), truth = history.truth.get(seconds(row.window_start));
    const facts = [
      row.status === "partial" && `95% bound ${bound(row, row.kind)}`,
      truth !== undefined && `truth ${figure(truth, row.kind)}`,
      `${percent(row.observed)} heard`,
    ];
    fill(
      "reading",
      element("h2", row.id),
      element(
        "div.quiet",
        `${name}, ${row.scope} average to ${clock(seconds(row.window_end))}`,
        home && [" · ", button(home.district, () => choose({ scope: "district", id: home.district })), ` · gateway ${home.gateway}`],
      ),
      element(
        "p",
        row.mean !== null && element("span.figure", `${figure(row.mean, row.kind)} ${unit}`),
        element(`span.tag.${row.status}`, STATUSES[row.status]),
      ),
      element("p", facts.filter(Boolean).join(" · ")),
      row.reason && element("p", REASONS[row.reason] ?? row.reason),
      row.suspect && element("p.warning", "A reading looks wrong. It is shown as read, and kept out of estimates and alerts."),
    );
  }

  #showEvidence(row, evidence) {
    const { state, city, view, choose, draw } = this.#app;
    state.evidence = null;
    draw();
    if (row.status !== "partial" || !evidence) {
      const source = row.observed ? "Its gateway filled in the missing readings." : "Estimated without live neighbours.";
      return fill("evidence", row.status === "partial" && element("p", source));
    }
    const here = city.sensor(row.id)?.at;
    const sensors = nearestFirst(evidence.sensors, (id) => city.sensor(id)?.at, here);
    const gateways = nearestFirst(evidence.gateways, (id) => city.gatewayAt(id), here);
    state.evidence = { sensors: sensors.map(({ at }) => at), gateways: gateways.map(({ at }) => at) };
    const links = (list, action) => chips(list.map(({ id }) => id), NEIGHBOURS_SHOWN, action);
    const used = [
      sensors.length && plural(sensors.length, "neighbouring sensor"),
      gateways.length && `the means of ${plural(gateways.length, "gateway")}`,
    ];
    fill(
      "evidence",
      element("p", `Estimated from ${used.filter(Boolean).join(" and ") || "its own past"}, ringed on the map. The nearest:`),
      links(sensors, (id) => choose({ scope: "sensor", id })),
      links(gateways, (id) => city.gatewayAt(id) && view.goTo(city.gatewayAt(id))),
    );
  }
}
