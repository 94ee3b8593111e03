// The panel of the chosen district, sensor, place, spot, gateway or outage.

import { addressOf, isThen, spotId, spotOf, state } from "./address.js";
import { Chart } from "./chart.js";
import { EXACT, STATUS } from "./city.js";
import { deskLinks } from "./desk.js";
import { showGateway } from "./gateway.js";
import { HOUR_S, History, spanS } from "./history.js";
import { isUnanswered, paced } from "./nodes.js";
import { devicesPeakS, peakS, showOutage } from "./outages.js";
import { judgements, surroundings } from "./risk.js";
import { SPOT_REASONS, showSpot } from "./spot.js";
import { givesLongMeans, lastHour, traits } from "./traits.js";
import { nearest } from "./verdicts.js";
import { CAUSES, REASONS, amount, bound, byId, category, chips, clock, duration, element, facts, figure, fill, kindName } from "./text.js";
import { distance, heardText, likelyRange, link, moment, plural, seconds, statusOf, tag } from "./text.js";

const NEIGHBOURS_SHOWN = 8, GATEWAYS_SHOWN = 12;
const HISTORIES_KEPT = 20;
const UNANSWERED = { problem: "Not known just now: too few nodes answer for it. Trying again." };

/** For how long a sensor has had no reading, as far as its chart's history reaches. */
function silence({ lastHeardS, rows, hourly }, endS) {
  if (!rows.size) return null;
  if (lastHeardS === null) return element("p", `No reading in the ${hourly ? "hours" : "windows"} since ${moment(Math.min(...rows.keys()))}.`);
  return element("p", hourly ? `Last heard in the hour from ${moment(lastHeardS - HOUR_S)}.` : `No reading since ${moment(lastHeardS)}, for ${duration(endS - lastHeardS)}.`);
}

export class Detail {
  #chart = new Chart();
  #histories = new Map(); // kept, so that a replaced estimate is still there after a look elsewhere
  #nodes;
  #city;
  #changed;
  #found = null; // {row, history, retired, evidence, suspects, listed, lastHour}, a gateway's {statuses, labels}, {outage}, {spot} or {problem}
  #opener = null; // where the keyboard was before it came here
  #load = paced(() => this.#read(), 200);
  #reload = paced(() => void this.#load(), 1000); // a backlog brings many notices a second

  constructor(nodes, city, changed) {
    this.#nodes = nodes;
    this.#city = city;
    this.#changed = changed;
  }

  /** Call it when the choice, the kind or the span has changed. */
  open() {
    const panel = byId("detail");
    if (!state.choice && panel.contains(document.activeElement)) this.#leave();
    panel.hidden = !state.choice;
    this.#found = state.evidence = state.repairs = null;
    if (!state.choice) return;
    byId("past").hidden = !["district", "sensor", "place"].includes(state.choice.scope);
    for (const input of byId("spans").elements) {
      input.nextElementSibling.textContent = duration(spanS(input.value, this.#city.site.window_s));
    }
    this.#chart.clear("Loading…");
    this.#load();
  }

  /** Brings the keyboard here, until the panel closes. */
  focus() {
    const panel = byId("detail"), from = document.activeElement;
    if (!panel.contains(from)) this.#opener = { from, href: from.href, section: from.closest("section") };
    panel.focus();
    panel.scrollTop = 0;
  }

  #leave() {
    const { from, href, section } = this.#opener ?? {};
    (section ? [...section.querySelectorAll("a")].find((each) => each.href === href) : from)?.focus();
  }

  /** Notes that the windows that start in this range may have changed. */
  doubt(fromS, toS) {
    for (const history of this.#histories.values()) history.doubt(fromS, toS);
    this.#reload();
  }

  async #read() {
    const { choice, kind, span, time, known } = state;
    if (!choice || !this.#city.site) return;
    const when = this.#city.moment, view = when.view && { view: when.view };
    const current = () => state.choice === choice && state.kind === kind && state.span === span && state.known === known;
    const show = (found) => {
      if (!current()) return false;
      this.#found = found;
      if (found.problem) byId("past").hidden = true;
      this.#changed();
      return true;
    };
    try {
      if (choice.scope === "gateway") return show(await this.#gateway(choice.id));
      if (choice.scope === "outage") return show(await this.#outage(choice));
      if (choice.scope === "point") {
        const [lat, lon] = spotOf(choice.id);
        return show({ spot: (await this.#nodes.get("/map/point", { lat, lon, stat: "avg", likely: true, ...when })).results });
      }
      const stat = choice.scope === "district" ? this.#city.statOf(kind) : "avg";
      const params = choice.scope === "sensor" ? { explain: true } : { kind };
      const { results, ...why } = await this.#nodes.get(`/map/${choice.scope}s`, { id: choice.id, stat, likely: true, ...params, ...when });
      const row = results.find((each) => each.kind === kind) ?? results[0];
      if (!row) return show({ problem: `It has no ${kindName(kind)} sensors.` });
      const retired = time === null && choice.scope !== "place" && this.#city.hasPassed(seconds(row.window_end)) && !(await this.#city.find(choice.id, choice.scope))?.kinds.includes(row.kind);
      const history = this.#history(choice, row, span, view), found = { row, history, retired, ...why, listed: this.#found?.listed, lastHour: this.#found?.lastHour };
      if (!show(found)) return;
      byId("past").hidden = false;
      if (choice.scope === "sensor" && found.listed?.kind !== row.kind) found.listed = await this.#listed("sensors", { id: choice.id, kind: row.kind });
      found.lastHour = !view && givesLongMeans(found.listed, this.#city.site.window_s) && (await lastHour(this.#nodes, row));
      await history.update(this.#nodes, seconds(row.window_end), this.#city.site.truth && stat === "avg");
      if (show(found)) this.#chart.show(history);
    } catch (error) {
      if (error.code === "not_published") return show({ problem: `Nothing ${time === null ? "has been published for it yet" : "was published for it at that time"}.` });
      if ([400, 404].includes(error.status)) return show({ problem: `Nothing to show: ${error.message}.` });
      if (isUnanswered(error) && !this.#found?.row) show(UNANSWERED);
      fill("chart-note", element("span.problem", "This panel could not be updated. Trying again."));
      throw error;
    }
  }

  async #gateway(id) {
    if (!this.#city.gatewayAt(id) && !(await this.#city.find(id, "gateway"))) return { problem: "There is no such gateway." };
    const statuses = state.time === null ? await this.#nodes.getFromEach("/v1/status") : [];
    const unanswered = state.time === null && !statuses.length;
    if (unanswered) this.#reload();
    return { statuses, unanswered, labels: this.#found?.labels ?? (await this.#listed("gateways", { id })).labels };
  }

  async #listed(list, params) {
    return (await this.#nodes.get(`/v1/${list}`, params))[list][0] ?? { ...params, labels: {} };
  }

  /** A link to one that has since ended opens at its own time. */
  async #outage(choice) {
    const { time } = state, then = isThen();
    const path = `/v1/outages/${encodeURIComponent(choice.id)}`;
    const outageAt = (at) =>
      this.#nodes.get(path, { at }).catch((error) => {
        if (error.status !== 404) throw error;
      });
    const outage = await (then ? outageAt(time) : this.#nodes.get(path, {}));
    if (!outage) return { problem: "No such outage was known at that time." };
    if (choice.linked && outage.end && time === null) {
      const atS = outage.devices.length ? await devicesPeakS(outage, this.#city.site.window_s, outageAt) : peakS(outage);
      if (state.choice === choice) location.replace(addressOf("outage", choice.id, null, atS));
    }
    choice.linked = false;
    return { outage };
  }

  #history(choice, { kind, stat }, span, view) {
    const key = JSON.stringify([choice.scope, choice.id, kind, stat, span, state.time, view]), kept = this.#histories;
    const history = kept.get(key) ?? new History(choice, kind, stat, span, this.#city.site.window_s, view);
    kept.delete(key);
    kept.set(key, history);
    if (kept.size > HISTORIES_KEPT) kept.delete(kept.keys().next().value);
    return history;
  }

  #thresholds({ scope, id }, { kind, stat }) {
    const { byDistrict, byPlace } = this.#city.risk ?? {}, lines = { district: byDistrict, place: byPlace }[scope]?.get(id) ?? [];
    const own = lines.filter(({ terms }) => terms?.kind === kind && terms.stat === stat), first = own[0]?.stage === "under" ? nearest(own) : own[0];
    return own.sort((a, b) => (b === first) - (a === first));
  }

  draw() {
    const city = this.#city, { choice } = state, [spot] = this.#found?.spot ?? [];
    const found = spot && state.time === null && city.overdue(seconds(spot.window_end)) ? UNANSWERED : this.#found;
    state.heardLately = Boolean(found?.row && (found.row.observed || found.history.lastHeardS));
    if (!choice) return;
    if (found?.statuses) return showGateway(city, choice.id, found);
    if (found?.outage) return showOutage(city, found.outage);
    if (found?.spot) return showSpot(city, choice.id, found.spot);
    const district = choice.scope === "district", judged = district && judgements(city, choice.id);
    const around = choice.scope === "place" && found?.row && surroundings(city, city.placeAt(choice.id), choice.id);
    const home = choice.scope === "sensor" && found?.row && !found.retired && city.sensor(choice.id, found.row.kind);
    const caution = home && found.row.status !== "exact" && surroundings(city, home.at).caution;
    if (found?.row) this.#chart.mark(this.#thresholds(choice, found.row));
    fill(
      "reading",
      element("h2", district ? city.nameOf(choice.id) : ({ outage: "Outage", point: "This spot" }[choice.scope] ?? choice.id)),
      judged.before,
      around?.caution,
      found?.row ? this.#reading(found) : element("p", found?.problem ?? "Loading…"),
      caution,
      around?.verdicts,
    );
    const more = found?.row && (district ? [...this.#gateways(choice.id), ...this.#unheardDevices(choice.id, found.row.kind)] : choice.scope === "sensor" && this.#evidence(found));
    fill("evidence", judged.after, traits(found, city.site?.window_s), facts(found?.listed?.labels ?? {}), more);
  }

  #reading({ row, history, retired, suspects }) {
    if (retired) {
      const endS = seconds(row.window_end), last = row.mean === null ? "unknown" : `${amount(row.mean, row.kind)} (${statusOf(row)})`;
      return [
        element("p", tag("retired", "unknown")),
        element("p", `Its last ${kindName(row.kind)} was ${last} at ${moment(endS)}, ${duration(this.#city.nowS - endS)} ago.`),
      ];
    }
    const home = row.scope === "sensor" && this.#city.sensor(row.id, row.kind), truth = history.truth.get(seconds(row.window_start));
    const suspect = suspects?.find((each) => each.kind === row.kind), what = row.stat === "leq" ? "Leq" : "average";
    const notes = [
      row.status === "partial" && `95% bound ${bound(row, row.kind)}`,
      truth !== undefined && `truth ${figure(truth, row.kind)}`,
      row.scope !== "place" && heardText({ ...row, on_time: row.scope === "district" && row.status !== "exact" ? this.#city.rows(row.kind).get(row.id)?.on_time : null }),
    ];
    return [
      element(
        "div.quiet",
        `${kindName(row.kind)}, ${duration(this.#city.site.window_s)} ${what} to ${clock(seconds(row.window_end))}`,
        home && [" · ", link("district", home.district, null, this.#city.nameOf(home.district)), " · ", ...(home.gateway ? [link("gateway", home.gateway), " · "] : []), link("point", spotId(home.at), null, "all kinds here")],
      ),
      element("p", row.mean !== null && element("span.figure", amount(row.mean, row.kind)), tag(statusOf(row), row.status), " ", category(row)),
      likelyRange(row),
      element("p", notes.filter(Boolean).join(" · ")),
      row.scope === "sensor" && !row.observed && silence(history, seconds(row.window_end)),
      row.scope === "place" && state.time !== null && !isThen() && element("p.quiet", "This is the estimate of the time. Late data does not revise a place's."),
      row.reason && element("p", (row.scope === "place" ? SPOT_REASONS : REASONS)[row.reason] ?? row.reason),
      suspect && element("p.problem", `Suspect since ${moment(seconds(suspect.since))}. ${CAUSES[suspect.cause] ?? ""}`),
      suspect?.estimate != null && element("p", `Alerts count it as ${amount(suspect.estimate, row.kind)}.`),
      row.suspect && !suspect && element("p.quiet", "This includes suspect readings, which alerts leave out."),
      home && deskLinks(this.#city, { mute: "Mute", device: "Move or retire", amend: "Amend its past", "": "Its log" }, { sensor_id: row.id }),
    ];
  }

  #gateways(district) {
    const silent = new Set(this.#city.silentGateways), own = new Set(this.#city.sensorsWith("district", district).flatMap((each) => each.gateway ?? []));
    const groups = Map.groupBy([...own].sort(), (id) => (silent.has(id) ? "silent" : "reporting"));
    return ["silent", "reporting"].filter((name) => groups.has(name)).flatMap((name) => [
      element("h3", plural(groups.get(name).length, `${name} gateway`)),
      chips(`${name} here`, groups.get(name), GATEWAYS_SHOWN, (id) => link("gateway", id)),
    ]);
  }

  #unheardDevices(district, kind) {
    const own = this.#city.sensorsWith("district", district).filter((each) => !each.gateway && each.kind === kind && (each.flags & STATUS) !== EXACT);
    if (!own.length) return [];
    return [element("h3", `${plural(own.length, "device")} with readings missing`), chips("devices here", own, GATEWAYS_SHOWN, ({ id }) => link("sensor", id, kind))];
  }

  /** Also notes the neighbours' places, for the map to ring. */
  #evidence({ row, retired, evidence }) {
    state.evidence = null;
    if (retired || row.status !== "partial") return null;
    // Up to release 0.4.0.dev2, late data took away the evidence of the estimate that it replaced.
    const none = isThen() ? "It is not known which neighbours it was estimated from." : "Estimated without live neighbours.";
    if (!evidence) return element("p", row.observed ? `Its ${this.#city.sensor(row.id, row.kind)?.gateway === null ? "hub" : "gateway"} filled in the missing readings.` : none);
    const city = this.#city, here = city.sensor(row.id, row.kind)?.at;
    const used = [
      ...evidence.sensors.map((id) => ({ scope: "sensor", id, at: city.sensor(id, row.kind)?.at })),
      ...evidence.gateways.map((id) => ({ scope: "gateway", id, at: city.gatewayAt(id) })),
    ];
    for (const each of used) each.metres = here && each.at ? L.latLng(each.at).distanceTo(here) : Number.MAX_VALUE;
    state.evidence = used.sort((a, b) => a.metres - b.metres);
    const sources = [
      evidence.sensors.length && plural(evidence.sensors.length, "sensor"),
      evidence.gateways.length && `the means of ${plural(evidence.gateways.length, "gateway")}`,
      evidence.device_means && `${plural(evidence.device_means, "mean")} of nearby devices`,
    ];
    const chip = ({ scope, id, metres }) =>
      element("span", link(scope, id), metres < Number.MAX_VALUE && element("span.quiet", ` ${distance(metres)}`));
    return [
      element("p", `Estimated from ${sources.filter(Boolean).join(" and ") || "its own past"}, ringed on the map.`),
      chips("neighbours", used, NEIGHBOURS_SHOWN, chip),
      element("p.quiet", `A closer sensor that is not listed is silent, suspect, or counted in ${evidence.device_means ? "a" : "its gateway's"} mean.`),
    ];
  }
}
