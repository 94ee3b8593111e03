// What the page knows of the city: its cells, and the window on show of each.

import { isThen, state } from "./address.js";
import { isUnanswered, paced } from "./nodes.js";
import { Scale } from "./scale.js";
import { KINDS, liveShare, seconds } from "./text.js";
import { assess, assessPast } from "./verdicts.js";

// A sensor's flags. The low two bits are its status.
export const STATUS = 3, EXACT = 0, PARTIAL = 1, SUSPECT = 4, MISSED = 8;
const SENSORS_MAX = 150000; // with more in view, only districts are loaded
const SPOT_DEGREES = 2e-5;
const PROMISED_S = 15;
const CLOCK_STEP_MS = 2000;
const PAST = { spanS: 86400, limit: 200 };

function decode(base64, Type) {
  const text = atob(base64), bytes = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) bytes[i] = text.charCodeAt(i);
  return new Type(bytes.buffer);
}

/** A frame's arrays, in which only the estimated sensors have bounds. */
function decodeValues(values) {
  const flags = decode(values.flags, Uint8Array), mean = decode(values.mean, Float32Array), bounds = decode(values.bounds, Float32Array);
  const lo = mean.slice(), hi = mean.slice();
  for (let i = 0, next = 0; i < flags.length; i++) {
    if ((flags[i] & STATUS) === PARTIAL) [lo[i], hi[i]] = [bounds[next++], bounds[next++]];
  }
  return { flags, mean, lo, hi, truth: values.truth && decode(values.truth, Float32Array) };
}

const NO_PAST = { records: [], failed: false, unavailable: [], more: false }, NO_OUTAGES = { open: [], past: [], failed: false, unavailable: [] };

/** Adds the open outages that were last seen in districts which cannot be read now. */
function withUnconfirmed(answer, before) {
  const unread = new Set(answer.unavailable), listed = new Set([...answer.open, ...answer.past].map(({ id }) => id));
  const isUnread = ({ districts }) => districts.some((id) => unread.has(id));
  const open = [...answer.open, ...before.open.filter((each) => !listed.has(each.id) && isUnread(each))];
  return { ...answer, open: open.map((each) => ({ ...each, unconfirmed: isUnread(each) })) };
}

/** What is asked of the time control. An answer to any other is dropped. */
const wanted = () => (state.time === null ? "live" : `${state.time} ${state.known}`);
const timed = () => (state.time === null ? {} : { at: state.time });
const unlessUnpublished = (error) => {
  if (error.code !== "not_published") throw error;
};

/** By the even-odd rule. */
function encloses(rings, [lat, lon]) {
  const crosses = ([y1, x1], [y2, x2]) => y1 > lat !== y2 > lat && lon < x1 + ((lat - y1) * (x2 - x1)) / (y2 - y1);
  return rings.flatMap((ring) => ring.filter((corner, i) => crosses(corner, ring.at(i - 1)))).length % 2 === 1;
}

const isBefore = (a, b) => Boolean(b) && (a.start_s - b.start_s || a.serial - b.serial) < 0;

class Cell {
  #pointer = null; // the newest that has been shown, so that the page never steps back
  announced = null; // the newest that the feed has told of
  shapes = null; // {sensors: how many, kinds, districts: [{id, name, centre, rings, traced}], gateways: {id: [lat, lon]}, own_gateways: [id], watched: {id: [lat, lon]}}
  bounds = null;
  names = new Map(); // of its districts, by id
  frame = null; // {start_s, configuration, districts: [row], silent_gateways: [id], suspects, lacks_suspects, places}
  filledIn = false; // whether it has no frame because the window on show was published only later
  lapsed = false; // whether its frame is overdue, or cannot be read, while others go on
  unread = false; // whether the nodes could not say which frame it has
  #listed = null; // the configuration of its shapes and sensors
  detailed = false; // whether its sensors are wanted
  sensors = null; // columns: {id, gateway, district, kind, lat, lon}
  values = null; // typed arrays in the same order: {flags, mean, lo, hi, truth}

  constructor(id, nodes, changed) {
    this.id = id;
    this.refresh = paced(() => this.retired || this.#load(nodes).finally(changed), 500);
  }

  /** Call it when another time is chosen. */
  forget() {
    this.#pointer = this.announced = this.frame = this.values = null;
    this.unread = this.filledIn = false;
  }

  #takeShapes(shapes, configuration) {
    this.shapes = shapes;
    this.#listed = configuration;
    this.bounds = L.latLngBounds(shapes.districts.flatMap((district) => district.rings.flat()));
    this.names = new Map(shapes.districts.map(({ id, name }) => [id, name]));
    for (const { name, bands, ...kind } of shapes.kinds) KINDS.set(name, { ...kind, scale: new Scale(bands) });
  }

  /** The map needs the shapes of a cell that has no frame, too. It throws the error again. */
  async #outline(nodes, path, error) {
    if (isUnanswered(error)) {
      this.unread = true;
      if (!this.shapes) this.#takeShapes(await nodes.get(`${path}/shapes`), null);
    }
    throw error;
  }

  /** Rows are positions, so shapes and sensors must be those of the frame's own configuration. */
  async #load(nodes) {
    const path = `/map/cells/${encodeURIComponent(this.id)}`, detailed = this.detailed, asked = wanted();
    const first = isThen();
    const pointer = await nodes.get(`${path}/newest`, timed()).catch(unlessUnpublished).catch((error) => this.#outline(nodes, path, error));
    if (pointer && isBefore(pointer, this.#pointer)) throw new Error("a cache gave an old pointer");
    const { sensors: values, ...frame } = pointer ? await nodes.get(`${path}/frames/${pointer.name}`, { sensors: detailed, first }) : {};
    const named = frame.configuration ? { configuration: frame.configuration } : {};
    const known = this.shapes && (!pointer || frame.configuration === this.#listed);
    const shapes = known ? this.shapes : await nodes.get(`${path}/shapes`, named);
    const sensors = detailed && ((known && this.sensors) || (await nodes.get(path.replace("/map", "/v1"), named)).sensors);
    if (asked !== wanted()) return;
    if (!known) this.#takeShapes(shapes, frame.configuration);
    Object.assign(this, { sensors, frame: frame.districts && frame, filledIn: Boolean(frame.filled_in), unread: false });
    this.#pointer = pointer;
    if (pointer && isBefore(pointer, this.announced)) this.refresh();
    this.values = values && decodeValues(values);
  }
}

export class City {
  site = null;
  cells = [];
  risk = null; // see `assess`
  past = NO_PAST;
  outages = NO_OUTAGES;
  unpublished = false; // whether the chosen time has no verdicts
  #shown = wanted();
  #nodes;
  #aheadS = 0;
  #alertsS = 0;
  #originMs = Date.now() - performance.now();

  constructor(nodes, changed) {
    this.#nodes = nodes;
    this.reload = paced(async () => {
      this.site = await nodes.get("/map/site", timed());
      this.#aheadS = this.site.now_s - performance.now() / 1000;
      nodes.learn(this.site.nodes);
      // A frame from the future was published under a wrong clock, and must not hold back the true ones.
      for (const cell of this.cells) cell.retired = !this.site.cells.includes(cell.id) || cell.frame?.start_s > this.site.now_s;
      this.cells = this.cells.filter((cell) => !cell.retired);
      this.cells = this.site.cells.map((id) => this.#cell(id) ?? new Cell(id, nodes, changed));
      for (const cell of this.cells) cell.refresh();
      this.refreshAlerts();
    }, 1000);
    this.refreshAlerts = paced(async () => {
      const asked = wanted(), risk = await this.#readRisk();
      if (asked !== wanted()) return;
      Object.assign(this, { risk, unpublished: !risk });
      this.#alertsS = this.nowS;
      changed();
      refreshPast();
      refreshOutages();
    }, 1000);
    const refreshOutages = paced(async () => {
      const asked = wanted(), from = Math.max(0, Math.floor((state.time ?? this.nowS) - PAST.spanS));
      try {
        const answer = this.site.outages && (await nodes.get("/v1/outages", { from, ...timed() }).catch(unlessUnpublished));
        if (asked === wanted()) this.outages = answer ? withUnconfirmed(answer, this.outages) : NO_OUTAGES;
      } catch (error) {
        this.outages = { ...this.outages, failed: true };
        throw error;
      } finally {
        changed();
      }
    }, 2000);
    const refreshPast = paced(async () => {
      const asked = wanted(), from = Math.max(0, Math.floor((state.time ?? this.nowS) - PAST.spanS)), to = state.time !== null && { to: state.time + 1 };
      try {
        const { past, unavailable = [], next } = await nodes.get("/v1/alerts", { state: "past", from, ...to, limit: PAST.limit });
        if (asked !== wanted()) return;
        // A twin that was replaced goes on under another id, and is no alert of its own.
        this.past = { records: past.filter((each) => !each.replaced_by), failed: false, unavailable, more: Boolean(next) };
      } catch (error) {
        this.past = { ...this.past, failed: true };
        throw error;
      } finally {
        changed();
      }
    }, 2000);
  }

  async #readRisk() {
    const nodes = this.#nodes, trial = this.site?.simulated;
    if (state.time === null) return assess(...(await Promise.all([nodes.get("/v1/alerts", { state: "open" }), nodes.get("/v1/alerts/verdicts")])), trial);
    const first = isThen(), verdicts = await nodes.get("/map/verdicts", { ...timed(), first }).catch(unlessUnpublished);
    return verdicts ? assessPast(verdicts, !first, trial) : null;
  }

  /** Call it when the time control may have changed. Nothing of one time is ever shown as another's. */
  followTime() {
    if (this.#shown === wanted()) return;
    this.#shown = wanted();
    Object.assign(this, { risk: null, unpublished: false, past: NO_PAST, outages: NO_OUTAGES });
    for (const cell of this.cells) cell.forget();
    if (this.site) this.reload();
  }

  /** Marks the cells that have stopped while others go on. Returns whether that has changed. */
  findLapsed() {
    const isOld = ({ frame, unread, shapes }) => (frame ? state.time === null && this.overdue(frame.start_s + this.site.window_s) : unread && Boolean(shapes));
    const someLive = this.cells.some((cell) => cell.frame && !isOld(cell));
    const changed = this.cells.filter((cell) => cell.lapsed !== (someLive && isOld(cell)));
    for (const cell of changed) cell.lapsed = !cell.lapsed;
    return changed.length > 0;
  }

  /** Those of the cells that have a window to show. */
  get #frames() {
    return this.cells.flatMap((cell) => (cell.frame && !cell.lapsed ? cell.frame : []));
  }

  #cell(id) {
    return this.cells.find((cell) => cell.id === id);
  }

  /** By the node's clock, since the reader's may be wrong. */
  get nowS() {
    return performance.now() / 1000 + this.#aheadS;
  }

  /** The page's own timer may stand still while the computer sleeps. Then a node is asked for the time again. */
  followClock() {
    const originMs = Date.now() - performance.now();
    if (Math.abs(originMs - this.#originMs) < CLOCK_STEP_MS) return;
    this.#originMs = originMs;
    this.reload();
  }

  /** Whether the city has moved on from the window that closed then. */
  hasPassed(closeS) {
    const newestS = ({ frame, announced }) => Math.max(frame?.start_s ?? 0, announced?.start_s ?? 0);
    return this.overdue(closeS) || (this.cells.length > 0 && this.cells.every((cell) => newestS(cell) >= closeS));
  }

  /** The close of the oldest window on show, or null if there is none. */
  get closeS() {
    const starts = this.#frames.map((frame) => frame.start_s);
    return starts.length ? Math.min(...starts) + this.site.window_s : null;
  }

  /** Whether the window after the one that closed then should be here by now. */
  overdue(closeS) {
    return this.nowS > closeS + this.site.window_s + PROMISED_S;
  }

  get alertsOverdue() {
    return state.time === null && this.overdue(this.#alertsS);
  }

  get shown() {
    return this.cells.filter((cell) => cell.detailed && cell.sensors && cell.values && !cell.lapsed);
  }

  get districts() {
    return this.cells.flatMap((cell) => cell.shapes?.districts ?? []);
  }

  get silentGateways() {
    return [...new Set(this.#frames.flatMap((frame) => frame.silent_gateways))];
  }

  /** Whether every cell has a window to show. */
  get isWhole() {
    return this.#frames.length === this.cells.length;
  }

  get hasGateways() {
    return this.cells.some((cell) => cell.shapes?.own_gateways?.length !== 0);
  }

  /** Whether some window on show says if that gateway reported. */
  knowsOf(gateway) {
    return this.cells.some((cell) => cell.frame && !cell.lapsed && cell.shapes.own_gateways?.includes(gateway));
  }

  /** The districts of which nothing was known then, as their window was published only afterwards. */
  get filledIn() {
    return this.cells.flatMap((cell) => (cell.filledIn ? cell.shapes.districts : []));
  }

  /** How many districts have an unknown result, of any kind. */
  get unknownDistricts() {
    return new Set(this.#frames.flatMap((frame) => frame.districts).filter((row) => row.status === "unknown").map((row) => row.id)).size;
  }

  /** Whether late data may have taken the place of some suspects that were listed then. */
  get lacksSuspects() {
    return this.#frames.some((frame) => frame.lacks_suspects);
  }

  get suspects() {
    return this.#frames.flatMap((frame) => frame.suspects);
  }

  get lapsedDistricts() {
    return this.cells.flatMap((cell) => (cell.lapsed ? cell.shapes.districts : []));
  }

  /** For each district that is not exact, its row of that kind or else its least heard. The least heard come first. */
  estimated(kind) {
    const rows = this.#frames.flatMap((frame) => frame.districts).filter((row) => row.status !== "exact").sort((a, b) => liveShare(a) - liveShare(b));
    const chosen = [...Map.groupBy(rows, (row) => row.id).values()].map((own) => own.find((row) => row.kind === kind) ?? own[0]);
    return chosen.sort((a, b) => liveShare(a) - liveShare(b));
  }

  places(kind) {
    return this.#frames.flatMap((frame) => frame.places).filter((place) => place.kind === kind);
  }

  /** Undefined unless a rule watches it, or its cell's sensors are loaded. */
  placeAt(id) {
    const watched = this.cells.find((cell) => cell.shapes && Object.hasOwn(cell.shapes.watched, id))?.shapes.watched[id];
    return watched ?? this.#frames.flatMap((frame) => frame.places).find((place) => place.id === id)?.at;
  }

  /** The loaded sensors that stand at a spot, as {id, kind}. */
  sensorsAt([lat, lon]) {
    const isHere = (sensors, i) => Math.abs(sensors.lat[i] - lat) < SPOT_DEGREES && Math.abs(sensors.lon[i] - lon) < SPOT_DEGREES;
    return this.shown.flatMap(({ sensors }) => [...sensors.id.keys()].filter((i) => isHere(sensors, i)).map((i) => ({ id: sensors.id[i], kind: sensors.kind[i] })));
  }

  districtAt(spot) {
    return this.cells.filter((cell) => cell.bounds?.contains(spot)).flatMap((cell) => cell.shapes.districts).find(({ rings }) => encloses(rings, spot))?.id;
  }

  /** The parameters that give one id's results at the time on show. */
  get moment() {
    return state.time === null ? {} : { at: state.time - this.site.window_s, ...(isThen() && { view: "first" }) };
  }

  /** Each district's row of one kind, by id. */
  rows(kind) {
    const rows = this.#frames.flatMap((frame) => frame.districts);
    return new Map(rows.filter((row) => row.kind === kind).map((row) => [row.id, row]));
  }

  gatewayAt(id) {
    return this.cells.find((cell) => cell.shapes && Object.hasOwn(cell.shapes.gateways, id))?.shapes.gateways[id];
  }

  /** The one of that kind, or else of any. Undefined unless its cell's sensors are loaded. */
  sensor(id, kind) {
    const found = this.sensorsWith("id", id);
    return found.find((each) => each.kind === kind) ?? found[0];
  }

  /** The loaded sensors that have this id, gateway or district. */
  sensorsWith(column, value) {
    return this.shown.flatMap(({ sensors, values }) => {
      const { id, lat, lon, kind, gateway, district } = sensors;
      const places = ((sensors.places ??= {})[column] ??= Map.groupBy(id.keys(), (i) => sensors[column][i]));
      const about = (i) => ({ id: id[i], at: [lat[i], lon[i]], kind: kind[i], gateway: gateway[i], district: district[i] });
      return (places.get(value) ?? []).map((i) => ({ ...about(i), flags: values.flags[i] }));
    });
  }

  /** {scope, id, kinds, at}, or null. */
  async find(id, scope, kind) {
    return (await this.#nodes.get("/map/find", { id, scope, ...(kind && { kind }), ...timed() })).found;
  }

  /** {found, matches, more}: as `find`, or else those with a name or label that has the text in it. */
  search(text) {
    return this.#nodes.get("/map/find", { id: text, kind: state.kind ?? "", ...timed() });
  }

  nameOf(district) {
    return this.cells.find((cell) => cell.names.has(district))?.names.get(district) ?? district;
  }

  /** The average that rules on this kind judge. */
  statOf(kind) {
    return this.risk?.groups.find(({ terms }) => terms.kind === kind)?.terms.stat ?? "avg";
  }

  /** Takes an event of /v1/changes. */
  note({ cell: id, window_start, serial }) {
    const cell = this.#cell(id), startS = seconds(window_start);
    if (state.time !== null) {
      if (startS === cell?.frame?.start_s) cell.refresh();
      // A verdict's average reaches back over earlier windows.
      if (!isThen() && startS < state.time) this.refreshAlerts();
      return;
    }
    if (startS < (cell ? (cell.frame?.start_s ?? 0) : this.closeS)) return;
    if (!cell) return this.reload();
    cell.announced = { start_s: startS, serial };
    cell.refresh();
    this.refreshAlerts();
  }

  /** Loads sensors for the cells in view. If they hold too many, then for none, or close up for the nearest. */
  lookAt(view) {
    if (!this.cells.every((cell) => cell.bounds)) return;
    const away = (cell) => cell.bounds.getCenter().distanceTo(view.getCenter());
    const visible = this.cells.filter((cell) => cell.bounds.intersects(view)).sort((a, b) => away(a) - away(b));
    let total = 0;
    let wanted = visible.filter((cell, i) => (total += cell.shapes.sensors) <= SENSORS_MAX || i === 0);
    const across = (box) => box.getNorthEast().distanceTo(box.getSouthWest());
    if (wanted.length < visible.length && across(view) > across(visible[0].bounds)) wanted = [];
    for (const cell of this.cells) {
      if (cell.detailed === wanted.includes(cell)) continue;
      cell.detailed = !cell.detailed;
      cell.values = null;
      cell.refresh();
    }
  }
}
