// What the page knows of the city: its cells, and the newest window of each.

import { paced } from "./nodes.js";
import { seconds } from "./text.js";

// A sensor's flags. The low two bits are its status.
export const STATUS = 3, EXACT = 0, PARTIAL = 1, SUSPECT = 4, MISSED = 8;
const SENSORS_MAX = 150000; // with more in view, only districts are loaded
const PROMISED_S = 15;

function decode(base64, Type) {
  const text = atob(base64), bytes = new Uint8Array(text.length);
  for (let i = 0; i < text.length; i++) bytes[i] = text.charCodeAt(i);
  return new Type(bytes.buffer);
}

class Cell {
  shapes = null; // {sensors: how many, districts: [{id, centre, rings}], gateways: {id: [lat, lon]}}
  bounds = null;
  frame = null; // {start_s, districts: [row], silent_gateways: [id]}
  detailed = false; // whether its sensors are wanted
  sensors = null; // columns: {id, gateway, district, kind, lat, lon}
  values = null; // typed arrays in the same order: {flags, mean, truth}

  constructor(id, nodes, changed) {
    this.id = id;
    this.refresh = paced(() => this.retired || this.#load(nodes).then(changed), 500);
  }

  async #load(nodes) {
    const id = encodeURIComponent(this.id), detailed = this.detailed;
    this.shapes ??= await nodes.get(`/map/cells/${id}/shapes`);
    this.bounds ??= L.latLngBounds(this.shapes.districts.flatMap((district) => district.rings.flat()));
    this.sensors = detailed ? (this.sensors ?? (await nodes.get(`/v1/cells/${id}`)).sensors) : null;
    try {
      const { sensors, ...frame } = await nodes.get(`/map/cells/${id}/newest`, { sensors: detailed });
      this.frame = frame;
      this.values = sensors && {
        flags: decode(sensors.flags, Uint8Array),
        mean: decode(sensors.mean, Float32Array),
        truth: sensors.truth && decode(sensors.truth, Float32Array),
      };
    } catch (error) {
      if (error.code !== "not_published") throw error;
    }
  }
}

export class City {
  site = null;
  cells = [];
  alerts = null;
  #aheadS = 0;
  #alertsS = 0;

  constructor(nodes, changed) {
    this.reload = paced(async () => {
      this.site = await nodes.get("/map/site");
      this.#aheadS = this.site.now_s - Date.now() / 1000;
      nodes.learn(this.site.nodes);
      for (const cell of this.cells) cell.retired = !this.site.cells.includes(cell.id);
      this.cells = this.site.cells.map((id) => this.#cell(id) ?? new Cell(id, nodes, changed));
      for (const cell of this.cells) cell.refresh();
      this.refreshAlerts();
    }, 1000);
    this.refreshAlerts = paced(async () => {
      this.alerts = await nodes.get("/v1/alerts", { state: "open" });
      this.#alertsS = this.nowS;
      changed();
    }, 2000);
  }

  #cell(id) {
    return this.cells.find((cell) => cell.id === id);
  }

  /** By the node's clock, since the reader's may be wrong. */
  get nowS() {
    return Date.now() / 1000 + this.#aheadS;
  }

  /** The close of the oldest window on show, or null if there is none. */
  get closeS() {
    const starts = this.cells.flatMap((cell) => cell.frame?.start_s ?? []);
    return starts.length ? Math.min(...starts) + this.site.window_s : null;
  }

  /** Whether the window after the one that closed then should be here by now. */
  overdue(closeS) {
    return this.nowS > closeS + this.site.window_s + PROMISED_S;
  }

  get alertsOverdue() {
    return this.overdue(this.#alertsS);
  }

  get shown() {
    return this.cells.filter((cell) => cell.detailed && cell.sensors && cell.values);
  }

  get districts() {
    return this.cells.flatMap((cell) => cell.shapes?.districts ?? []);
  }

  get silentGateways() {
    return [...new Set(this.cells.flatMap((cell) => cell.frame?.silent_gateways ?? []))];
  }

  /** Each district's newest row of one kind, by id. */
  rows(kind) {
    const rows = this.cells.flatMap((cell) => cell.frame?.districts ?? []);
    return new Map(rows.filter((row) => row.kind === kind).map((row) => [row.id, row]));
  }

  gatewayAt(id) {
    return this.cells.find((cell) => cell.shapes && Object.hasOwn(cell.shapes.gateways, id))?.shapes.gateways[id];
  }

  /** Undefined unless its cell's sensors are loaded. */
  sensor(id) {
    for (const { sensors } of this.shown) {
      const i = (sensors.places ??= new Map(sensors.id.map((each, place) => [each, place]))).get(id);
      if (i === undefined) continue;
      const { lat, lon, kind, gateway, district } = sensors;
      return { at: [lat[i], lon[i]], kind: kind[i], gateway: gateway[i], district: district[i] };
    }
  }

  /** Takes an event of /v1/changes. */
  note({ cell: id, window_start }) {
    const cell = this.#cell(id), startS = seconds(window_start);
    if (startS < (cell ? (cell.frame?.start_s ?? 0) : this.closeS)) return;
    if (!cell) return this.reload();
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
