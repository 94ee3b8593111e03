// The map itself: districts, their labels, the sensors' canvas, the choice and the legend.

import { Dots, MARKS } from "./dots.js";
import { ACCENT, ALARM, INK, RAMP, STATUS_COLOURS, Scale } from "./scale.js";
import { KINDS, STATUSES, byId, count, element, figure } from "./text.js";

const LABEL_PX = { x: 66, y: 34 };
const SENSOR_ZOOM = 15;

export class View {
  // The canvas is redrawn rather than stretched, so zooming is not animated.
  map = L.map("map", { attributionControl: false, zoomControl: false, zoomAnimation: false, zoomSnap: 0, maxZoom: 20 });
  #dots = new Dots(this.map);
  #outlines = new Map();
  #labels = L.layerGroup().addTo(this.map);
  #pointers = L.layerGroup().addTo(this.map);
  #scales = { temperature: new Scale(), pm25: new Scale(), noise: new Scale() };
  #tip = L.tooltip({ direction: "top", offset: [0, -6] });
  #city;
  #state;
  #whole = null; // the city's bounds
  #untouched = false; // whether the view is still the whole city

  constructor(city, state, choose, moved) {
    this.#city = city;
    this.#state = state;
    this.map.createPane("borders").style.zIndex = 460;
    this.map.createPane("pointers").style.zIndex = 620;
    L.control.zoom({ position: "bottomright" }).addTo(this.map);
    L.control.scale({ imperial: false }).addTo(this.map);
    this.map.on("moveend", moved);
    this.map.on("movestart", () => (this.#untouched = false));
    this.map.on("mousemove", (event) => this.#hover(event));
    this.map.on("mouseout", () => this.#tip.close());
    this.map.on("click", ({ containerPoint, originalEvent }) => {
      const dot = this.#dots.nearest(containerPoint);
      const district = [...this.#outlines].find(([, { ground }]) => ground.getElement() === originalEvent.target);
      if (dot?.cell) choose({ scope: "sensor", id: dot.cell.sensors.id[dot.i] });
      else if (district) choose({ scope: "district", id: district[0].id });
    });
    new ResizeObserver(() => {
      this.map.invalidateSize();
      if (this.#untouched) this.#showWhole();
    }).observe(byId("map"));
  }

  #showWhole() {
    this.map.fitBounds(this.#whole, { padding: [8, 8], animate: false });
    this.#untouched = true;
  }

  draw() {
    const city = this.#city, { kind, mode } = this.#state, scale = this.#scales[kind];
    if (!this.#whole) {
      if (!city.cells.length || !city.cells.every((cell) => cell.bounds)) return;
      this.#whole = city.cells.flatMap(({ bounds }) => [bounds.getSouthWest(), bounds.getNorthEast()]);
      this.#showWhole();
    }
    city.lookAt(this.map.getBounds());
    const rows = city.rows(kind), alarmed = new Set(city.alerts?.open.map((alert) => alert.district));
    scale.fit(
      city.shown.length
        ? city.shown.flatMap(({ sensors, values }) => [...values.mean.filter((_, i) => sensors.kind[i] === kind)])
        : [...rows.values()].map((row) => row.mean ?? NaN),
    );
    const tally = this.#dots.draw(city, this.#state, scale);
    this.#drawDistricts(rows, alarmed, scale);
    this.#drawLabels(rows, alarmed);
    this.#drawPointers();
    byId("legend").replaceChildren(...legend(city, kind, mode, scale, tally).filter(Boolean));
  }

  /** Brings a place into view, close enough to tell sensors apart. */
  goTo(at) {
    this.map.setView(at, Math.max(this.map.getZoom(), SENSOR_ZOOM), { animate: false });
  }

  goToDistrict(id) {
    const district = this.#city.districts.find((each) => each.id === id);
    if (district && !this.map.getBounds().contains(district.centre)) this.map.panTo(district.centre);
  }

  #drawDistricts(rows, alarmed, scale) {
    const { mode, choice } = this.#state, districts = new Set(this.#city.districts);
    for (const [district, { ground, border }] of this.#outlines) {
      if (districts.has(district)) continue;
      this.#outlines.delete(district);
      this.map.removeLayer(ground).removeLayer(border);
    }
    const faint = this.#city.shown.length > 0;
    for (const district of districts) {
      if (!this.#outlines.has(district)) this.#outlines.set(district, this.#outline(district));
      const { ground, border } = this.#outlines.get(district);
      const row = rows.get(district.id), status = row?.status ?? "unknown";
      const chosen = choice?.scope === "district" && choice.id === district.id, alarm = alarmed.has(district.id);
      const colour = mode === "status" || status === "unknown" ? STATUS_COLOURS[status] : scale.colour(row.mean);
      ground.setStyle({
        fillColor: row && mode !== "truth" ? colour : "#fff",
        fillOpacity: faint || status === "unknown" ? 0.16 : 0.85,
      });
      border.setStyle({ color: alarm ? ALARM : chosen ? ACCENT : "#6b7785", weight: alarm || chosen ? 3 : 0.8 });
      if (alarm || chosen) border.bringToFront();
    }
  }

  /** The ground lies under the sensors, and the border over them. */
  #outline({ rings }) {
    const smooth = rings.map(smoothed), shape = (options) => L.polygon(smooth, { smoothFactor: 0.3, ...options });
    return {
      ground: shape({ stroke: false }).addTo(this.map),
      border: shape({ pane: "borders", fill: false, interactive: false }).addTo(this.map),
    };
  }

  /** Where labels would overlap, an alert's wins, and then the choice's. */
  #drawLabels(rows, alarmed) {
    const { kind, mode, choice } = this.#state, taken = [], view = this.map.getBounds();
    const claim = ({ id }) => 2 * alarmed.has(id) + (id === choice?.id);
    this.#labels.clearLayers();
    for (const { id, centre } of this.#city.districts.sort((a, b) => claim(b) - claim(a))) {
      const at = this.map.latLngToContainerPoint(centre), row = rows.get(id), alarm = alarmed.has(id);
      const near = (other) => Math.abs(other.x - at.x) < LABEL_PX.x && Math.abs(other.y - at.y) < LABEL_PX.y;
      if (!view.contains(centre) || taken.some(near)) continue;
      taken.push(at);
      const value = row && mode === "value" && element("b", reading(row.status, row.mean, kind));
      const html = element(alarm ? "div.alarmed" : "div", alarm && "▲ ", id, value);
      const icon = L.divIcon({ className: "label", html, iconSize: [0, 0] });
      this.#labels.addLayer(L.marker(centre, { icon, interactive: false, keyboard: false }));
    }
  }

  /** Rings the chosen sensor, the neighbours that its estimate used, and more widely the gateways. */
  #drawPointers() {
    const { choice, evidence } = this.#state, city = this.#city;
    this.#pointers.clearLayers();
    const at = choice?.scope === "sensor" && city.sensor(choice.id)?.at;
    if (!at) return;
    const plain = { pane: "pointers", interactive: false, color: ACCENT, fill: false, weight: 1.5 };
    const ring = (place, style) => place && this.#pointers.addLayer(L.circleMarker(place, { ...plain, ...style }));
    const radius = this.#dots.radius + 2;
    for (const place of evidence?.sensors ?? []) ring(place, { radius });
    for (const place of evidence?.gateways ?? []) ring(place, { radius: 2 * radius, dashArray: "3 3" });
    ring(at, { color: INK, radius: radius + 5, weight: 3.5 });
  }

  #hover({ containerPoint }) {
    const dot = this.#dots.nearest(containerPoint);
    if (!dot || (dot.cell && !dot.cell.values)) return this.#tip.close();
    let text = `Gateway ${dot.id} is silent`;
    if (dot.cell) {
      const { sensors, values } = dot.cell, kind = sensors.kind[dot.i], truth = values.truth?.[dot.i];
      text = `${sensors.id[dot.i]}: ${reading(dot.status, values.mean[dot.i], kind)} ${KINDS[kind].unit}`;
      if (dot.status !== "exact" && Number.isFinite(truth)) text += `, truth ${figure(truth, kind)}`;
    }
    // Leaflet would take a string as markup.
    this.#tip.setLatLng(this.map.containerPointToLatLng([dot.x, dot.y])).setContent(element("span", text));
    this.#tip.openOn(this.map);
  }
}

/** Irons out the zigzag of a ring that was traced between sensors. A short ring would only shrink. */
function smoothed(ring) {
  if (ring.length < 24) return ring;
  const around = (i) => [-2, -1, -1, 0, 0, 1, 1, 2].map((step) => ring.at((i + step) % ring.length));
  return ring.map((point, i) => point.map((_, axis) => around(i).reduce((sum, each) => sum + each[axis], 0) / 8));
}

function reading(status, mean, kind) {
  return status === "unknown" ? "unknown" : `${status === "partial" ? "≈ " : ""}${figure(mean, kind)}`;
}

function legend(city, kind, mode, scale, tally) {
  const entry = (mark, n, label) => {
    const canvas = Object.assign(element("canvas"), { width: 48, height: 48 }), pen = canvas.getContext("2d");
    pen.scale(3, 3);
    MARKS[mark](pen, 8, 8.5, 3.5, mode === "status" ? STATUS_COLOURS[mark] : RAMP[2]);
    return element("span", canvas, `${count(n)} ${label}`);
  };
  const swatches = scale.labels.map((label, i) => {
    const swatch = element("span", label);
    swatch.style.borderColor = RAMP[i];
    return swatch;
  });
  const { name, unit } = KINDS[kind], shown = city.shown.length;
  const statuses = Object.entries(STATUSES).map(([status, label]) => entry(status, tally[status], label));
  const missed = entry("missed", tally.missed, `of ${count(tally.partial)} bounds miss the truth`);
  return [
    element("b", mode === "status" ? "All kinds" : `${name}${mode === "truth" ? " in truth" : ""}, ${unit}`),
    mode !== "status" && element("div.ramp", swatches),
    ...(!shown ? [] : mode === "truth" ? [missed] : statuses),
    tally.suspect && entry("suspect", tally.suspect, "suspect"),
    entry("silent", city.silentGateways.length, `silent gateway${city.silentGateways.length === 1 ? "" : "s"}`),
    shown < city.cells.length &&
      element("span.quiet", shown ? "Counts are for this part of the city." : "Zoom in to see sensors."),
  ];
}
