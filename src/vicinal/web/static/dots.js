// Every sensor on one canvas. A marker for each would be far too slow.

import { EXACT, MISSED, PARTIAL, STATUS, SUSPECT } from "./city.js";
import { ACCENT, INK, STATUS_COLOURS } from "./scale.js";

const REACH_PX = 4;
const PICKED_RADIUS_MIN = 5; // smaller sensors stand too close together to leave any ground to click on

/** Each draws one symbol of radius r. The legend uses them too. */
export const MARKS = {
  exact(pen, x, y, r, colour) {
    pen.fillStyle = colour;
    if (r < 2) return pen.fillRect(x - r, y - r, 2 * r, 2 * r);
    pen.beginPath();
    pen.arc(x, y, r, 0, 2 * Math.PI);
    pen.fill();
  },
  partial(pen, x, y, r, colour) {
    const reach = 1.25 * r + 0.8;
    outline(pen, INK, r < 2.5 ? 0.6 : 1, [x, y - reach], [x + reach, y], [x, y + reach], [x - reach, y]);
    pen.fillStyle = colour;
    pen.fill();
    pen.stroke();
  },
  unknown(pen, x, y, r) {
    for (const side of [-r, r]) {
      outline(pen, INK, r < 2.5 ? 0.9 : 1.5, [x - r, y - side], [x + r, y + side]);
      pen.stroke();
    }
  },
  suspect(pen, x, y, r) {
    const reach = r + 2.5;
    outline(pen, INK, 1, [x, y - 1.3 * reach], [x + 1.2 * reach, y + 0.8 * reach], [x - 1.2 * reach, y + 0.8 * reach]);
    pen.stroke();
  },
  place(pen, x, y, r, colour) {
    const half = r + 2;
    outline(pen, INK, 1.5, [x - half, y + half], [x - half, y - half / 3], [x, y - 1.3 * half], [x + half, y - half / 3], [x + half, y + half]);
    pen.fillStyle = colour ?? "#fff";
    pen.fill();
    pen.stroke();
  },
  missed(pen, x, y, r) {
    Object.assign(pen, { strokeStyle: "#0072b2", lineWidth: 1.5 });
    pen.beginPath();
    pen.arc(x, y, r + 3, 0, 2 * Math.PI);
    pen.stroke();
  },
  silent(pen, x, y, r) {
    const half = r + 1.5;
    pen.fillStyle = "#fff";
    pen.fillRect(x - half - 1, y - half - 1, 2 * half + 2, 2 * half + 2);
    pen.fillStyle = ACCENT;
    pen.fillRect(x - half, y - half, 2 * half, 2 * half);
    pen.fillStyle = "#fff";
    pen.fillRect(x - 0.6 * half, y - 0.7, 1.2 * half, 1.4);
  },
};

function outline(pen, strokeStyle, lineWidth, ...corners) {
  Object.assign(pen, { strokeStyle, lineWidth });
  pen.beginPath();
  for (const corner of corners) pen.lineTo(...corner);
  pen.closePath();
}

export class Dots {
  radius = 1;
  #map;
  #canvas = document.createElement("canvas");
  #projected = new WeakMap();
  #placed = [];
  #gateways = [];
  #places = [];

  constructor(map) {
    this.#map = map;
    const pane = map.createPane("dots");
    Object.assign(pane.style, { zIndex: 450, pointerEvents: "none" });
    pane.append(this.#canvas);
  }

  /** The status view has every kind at once. Returns how many sensors of each sort the cells hold. */
  draw(city, { kind, mode }, scale) {
    const pen = this.#clear(), tally = { exact: 0, partial: 0, unknown: 0, suspect: 0, missed: 0, places: 0 };
    this.#placed = [];
    for (const cell of city.shown) this.#place(cell, mode === "status" ? null : kind, tally);
    const size = this.#map.getSize();
    const r = Math.max(1.1, Math.min(7, 0.23 * Math.sqrt((size.x * size.y) / (this.#placed.length + 1))));
    this.radius = r;
    // What is in doubt goes on top.
    for (const exact of [true, false]) {
      for (const { x, y, i, cell, status } of this.#placed) {
        if ((status === "exact") !== exact) continue;
        const { truth, mean, lo, hi } = cell.values;
        const colour = mode === "status" ? STATUS_COLOURS[status] : scale.colour(mode === "truth" ? { mean: truth?.[i] } : { mean: mean[i], lo: lo[i], hi: hi[i] });
        if (mode !== "truth") MARKS[status](pen, x, y, r, colour);
        else if (colour) MARKS.exact(pen, x, y, r, colour);
        if (cell.values.flags[i] & SUSPECT) MARKS.suspect(pen, x, y, r);
        if (mode === "truth" && cell.values.flags[i] & MISSED) MARKS.missed(pen, x, y, r);
      }
    }
    this.#places = mode === "value" ? city.places(kind).map((place) => ({ place, ...this.#map.latLngToContainerPoint(place.at) })) : [];
    for (const { x, y, place } of this.#places) MARKS.place(pen, x, y, r, scale.colour(place));
    tally.places = this.#places.length;
    this.#gateways = city.silentGateways.map((id) => ({ id, ...this.#map.latLngToContainerPoint(city.gatewayAt(id)) }));
    for (const { x, y } of this.#gateways) MARKS.silent(pen, x, y, Math.max(r, 2));
    return tally;
  }

  /** The sensor, as {cell, i, status}, the {place} or the silent gateway, as {id}, that is drawn at a point. */
  nearest(point) {
    let best = null, least = (this.radius + REACH_PX) ** 2;
    for (const list of [this.#gateways, this.#places, this.radius >= PICKED_RADIUS_MIN ? this.#placed : []]) {
      for (const dot of list) {
        const squared = (dot.x - point.x) ** 2 + (dot.y - point.y) ** 2;
        if (squared < least) [best, least] = [dot, squared];
      }
    }
    return best;
  }

  #clear() {
    const canvas = this.#canvas, size = this.#map.getSize();
    Object.assign(canvas, { width: size.x * devicePixelRatio, height: size.y * devicePixelRatio });
    Object.assign(canvas.style, { width: `${size.x}px`, height: `${size.y}px` });
    L.DomUtil.setPosition(canvas, this.#map.containerPointToLayerPoint([0, 0]));
    const pen = canvas.getContext("2d");
    pen.scale(devicePixelRatio, devicePixelRatio);
    return pen;
  }

  #place(cell, kind, tally) {
    const map = this.#map, { sensors, values } = cell;
    if (!this.#projected.has(sensors)) {
      this.#projected.set(sensors, sensors.lat.map((lat, i) => map.project([lat, sensors.lon[i]], 0)));
    }
    const zoom = 2 ** map.getZoom(), corner = map.getPixelBounds().min, size = map.getSize();
    this.#projected.get(sensors).forEach((point, i) => {
      if (kind && sensors.kind[i] !== kind) return;
      const flags = values.flags[i], code = flags & STATUS;
      const status = code === EXACT ? "exact" : code === PARTIAL ? "partial" : "unknown";
      tally[status]++;
      if (flags & SUSPECT) tally.suspect++;
      if (flags & MISSED) tally.missed++;
      const x = point.x * zoom - corner.x, y = point.y * zoom - corner.y;
      if (x > -9 && y > -9 && x < size.x + 9 && y < size.y + 9) this.#placed.push({ x, y, i, cell, status });
    });
  }
}
