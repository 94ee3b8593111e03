// The map itself: districts, their labels, the sensors' canvas, the choice and the legend.

import { spotId, spotOf, state } from "./address.js";
import { Dots, MARKS } from "./dots.js";
import { ACCENT, ALARM, CAUTION, DOUBT, EXERCISE, INK, RAMP, STATUS_COLOURS } from "./scale.js";
import { KINDS, PHONE, amount, byId, count, element, exactDuration, figure, kindName, liveShare } from "./text.js";
import { look, urgency } from "./verdicts.js";

const LABEL_PX = { x: 66, y: 34 };
const SENSOR_ZOOM = 15;
const ABOVE_SHEET = 0.2; // of a phone's height, from its top
const BORDERS = { alert: ALARM, clearing: ALARM, pending: CAUTION, warning: CAUTION, undecided: CAUTION, dark: INK };
const SIGNS = { alert: "▲", clearing: "▲", pending: "△", warning: "△", undecided: "?", dark: "■" };
const STATUSES = { exact: "exact", partial: "estimated", unknown: "unknown" };

export class View {
  // The canvas is redrawn rather than stretched, so zooming is not animated.
  map = L.map("map", { attributionControl: false, zoomControl: false, zoomAnimation: false, zoomSnap: 0, maxZoom: 20 });
  #dots = new Dots(this.map);
  #outlines = new Map();
  #labels = L.layerGroup().addTo(this.map);
  #pointers = L.layerGroup().addTo(this.map);
  #streets = null;
  #named = []; // each label's element and district
  #tip = L.tooltip({ direction: "top", offset: [0, -6] });
  #mouse = null; // where it rests on the map
  #city;
  #whole = null; // the city's bounds
  #fitting = false; // whether the page, and not the reader, is moving the map

  constructor(city, choose, moved) {
    this.#city = city;
    this.map.createPane("borders").style.zIndex = 460;
    this.map.createPane("pointers").style.zIndex = 590;
    L.control.zoom({ position: "bottomright" }).addTo(this.map);
    L.control.scale({ imperial: false }).addTo(this.map);
    this.map.on("moveend", () => {
      const { lat, lng } = this.map.getCenter();
      if (!this.#fitting) state.at = [lat.toFixed(5), lng.toFixed(5), this.map.getZoom().toFixed(2)].map(Number);
      moved();
    });
    this.map.on("mousemove", ({ containerPoint }) => this.#hover(containerPoint));
    this.map.on("mouseout", () => this.#hover(null));
    this.map.on("click", ({ containerPoint, latlng }) => {
      const label = this.#labelAt(containerPoint), dot = this.#dots.nearest(containerPoint), { lat, lng } = latlng.wrap();
      if (label) choose(label.scope, label.id);
      else if (dot?.cell) choose("sensor", dot.cell.sensors.id[dot.i], dot.cell.sensors.kind[dot.i]);
      else if (dot?.place) choose("place", dot.place.id);
      else if (dot) choose("gateway", dot.id);
      else choose("point", spotId([lat, lng]));
    });
    new ResizeObserver(() => {
      this.#fit(() => this.map.invalidateSize());
      if (!state.at) this.showWhole();
    }).observe(byId("map"));
  }

  #fit(move) {
    this.#fitting = true;
    move();
    this.#fitting = false;
  }

  showWhole() {
    state.at = null;
    if (this.#whole) this.#fit(() => this.map.fitBounds(this.#whole, { padding: [24, 12], animate: false }));
  }

  restore([lat, lon, zoom]) {
    this.#fit(() => this.map.setView([lat, lon], zoom, { animate: false }));
  }

  draw() {
    const city = this.#city, { kind, mode } = state;
    this.#addStreets(city.site.streets);
    if (city.cells.length && city.cells.every((cell) => cell.bounds)) {
      const whole = L.latLngBounds(city.cells.flatMap(({ bounds }) => [bounds.getSouthWest(), bounds.getNorthEast()]));
      const changed = !this.#whole?.equals(whole);
      this.#whole = whole;
      if (changed && !state.at) this.showWhole();
    }
    if (!this.#whole) return;
    city.lookAt(this.map.getBounds());
    const rows = city.rows(kind), { scale } = KINDS.get(kind);
    const tally = this.#dots.draw(city, state, scale);
    this.#drawDistricts(rows, scale);
    this.#drawLabels(rows);
    this.#drawPointers();
    this.#hover(this.#mouse);
    byId("legend").replaceChildren(...legend(city, kind, mode, scale, tally).filter(Boolean));
  }

  /** Brings what was found into view. A sensor or gateway comes close enough to tell sensors apart. */
  goTo({ scope, at }) {
    if (scope !== "district") this.map.setView(at, Math.max(this.map.getZoom() ?? 0, SENSOR_ZOOM), { animate: false });
    else if (this.#whole && !this.map.getBounds().contains(at)) this.map.panTo(at, { animate: false });
  }

  /** Brings a spot, a place or an outage into view. Returns false while it is not known where that is. */
  reveal(choice) {
    const spots = choice.scope === "outage" ? state.repairs?.map(({ lat, lon }) => [lat, lon]) : [this.#positionOf(choice)].filter(Boolean);
    if (!spots?.length || !this.#whole) return false;
    if (choice.scope === "outage") this.map.fitBounds(L.latLngBounds(spots).pad(0.4), { maxZoom: SENSOR_ZOOM, animate: false });
    else if (!this.map.getBounds().contains(spots[0])) this.map.panTo(spots[0], { animate: false });
    return true;
  }

  /** On a phone, scrolls the page so that the choice's sheet does not cover it. Returns false while it is not known where that is. */
  uncover(choice) {
    if (!PHONE.matches || ["district", "outage"].includes(choice.scope)) return true;
    const at = this.#whole && this.#positionOf(choice);
    if (!at || !this.map.getBounds().contains(at)) return false;
    scrollBy(0, byId("map").getBoundingClientRect().top + this.map.latLngToContainerPoint(at).y - ABOVE_SHEET * innerHeight);
    return true;
  }

  /** A district's most pressing line, if it is one that the map marks. */
  #worst(district) {
    return marked(this.#city.risk?.byDistrict.get(district));
  }

  #drawDistricts(rows, scale) {
    const { mode, choice } = state, districts = new Set(this.#city.districts);
    for (const [district, { ground, border }] of this.#outlines) {
      if (districts.has(district)) continue;
      this.#outlines.delete(district);
      this.map.removeLayer(ground).removeLayer(border);
    }
    const faint = this.#city.shown.length > 0 && (mode === "status" || !KINDS.get(state.kind).derived);
    for (const district of districts) {
      if (!this.#outlines.has(district)) this.#outlines.set(district, this.#outline(district));
      const { ground, border } = this.#outlines.get(district);
      const row = rows.get(district.id), status = row?.status ?? "unknown";
      const chosen = choice?.scope === "district" && choice.id === district.id, { stage, exercise } = this.#worst(district.id) ?? {};
      const colour = mode === "status" || status === "unknown" ? STATUS_COLOURS[status] : scale.colour(row);
      ground.setStyle({
        fillColor: row && mode !== "truth" ? colour : "#fff",
        fillOpacity: faint || status === "unknown" ? 0.16 : 0.85,
      });
      border.setStyle({
        color: exercise ? EXERCISE : BORDERS[stage] ?? (chosen ? ACCENT : "#6b7785"),
        weight: chosen ? 3.5 : stage ? 2.2 : 0.8,
        dashArray: stage === "undecided" ? "5 5" : null,
      });
      if (stage || chosen) border.bringToFront();
    }
  }

  /** The ground lies under the sensors, and the border over them. */
  #outline({ rings, traced }) {
    const smooth = traced ? rings.map(smoothed) : rings, shape = (options) => L.polygon(smooth, { smoothFactor: 0.3, ...options });
    return {
      ground: shape({ stroke: false }).addTo(this.map),
      border: shape({ pane: "borders", fill: false, interactive: false }).addTo(this.map),
    };
  }

  /** A marked district's or place's label says what for, whatever kind is on show. Where labels overlap, the pressing win. */
  #drawLabels(rows) {
    const city = this.#city, { kind, mode, choice } = state, view = this.map.getBounds(), made = [];
    const districts = city.districts.map((each) => ({ ...each, scope: "district", row: rows.get(each.id), line: this.#worst(each.id) }));
    const places = [...(city.risk?.byPlace ?? [])].map(([id, lines]) => ({ scope: "place", id, name: id, centre: city.placeAt(id), line: marked(lines) }));
    const claim = ({ id, line, row }) => 4 * urgency(line ?? { stage: "under" }) + 2 * (id === choice?.id) + 1 - (row ? liveShare(row) : 0);
    const labelled = [...districts, ...places.filter(({ line, centre }) => line && centre)].sort((a, b) => claim(b) - claim(a));
    this.#labels.clearLayers();
    for (const { scope, id, name, centre, row, line } of labelled) {
      const at = this.map.latLngToContainerPoint(centre);
      if (!view.contains(centre) || made.some((each) => Math.abs(each.at.x - at.x) < LABEL_PX.x && Math.abs(each.at.y - at.y) < LABEL_PX.y)) continue;
      const dark = scope === "district" && line?.known && city.risk.byDistrict.get(id).some(({ stage, old }) => stage === "dark" && !old);
      const html = line
        ? markedLabel(name, line, dark, city.site.window_s)
        : element("div", element("span", name), row && mode === "value" && element("b", reading(row.status, row.mean, kind)));
      const icon = L.divIcon({ className: `label ${scope}`, html, iconSize: [0, 0] });
      this.#labels.addLayer(L.marker(centre, { icon, interactive: false, keyboard: false }));
      made.push({ scope, id, at, html });
    }
    // A long name takes more room than was guessed. All are measured before any goes, so the page is laid out once.
    const overlap = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
    this.#named = [];
    for (const label of made.map((each) => ({ ...each, box: each.html.getBoundingClientRect() }))) {
      if (this.#named.some(({ box }) => overlap(box, label.box))) label.html.remove();
      else this.#named.push(label);
    }
  }

  /** Labels are redrawn with each window, perhaps in the midst of a click, so they take no events themselves. */
  #labelAt(point) {
    const corner = byId("map").getBoundingClientRect(), x = corner.left + point.x, y = corner.top + point.y;
    const holds = ({ left, right, top, bottom }) => left <= x && x <= right && top <= y && y <= bottom;
    return this.#named.find(({ html }) => holds(html.getBoundingClientRect()));
  }

  /** Tile servers ask to know the site that calls them. They are told only its origin. */
  #addStreets({ tiles, attribution }) {
    if (!tiles || this.#streets) return;
    this.#streets = L.tileLayer(tiles, { maxZoom: 20, maxNativeZoom: 18, referrerPolicy: "origin" }).addTo(this.map);
    byId("credit").textContent = attribution;
  }

  #positionOf({ scope, id }) {
    const city = this.#city, spot = scope === "point" && spotOf(id);
    if (spot) return spot.length === 2 && spot.every(Number.isFinite) && spot;
    if (scope === "place") return city.placeAt(id);
    return scope === "gateway" ? city.gatewayAt(id) : scope === "sensor" && city.sensor(id, state.kind)?.at;
  }

  /** Rings the choice, with the neighbours behind a sensor or the sensors of a gateway. It numbers an outage's repairs. */
  #drawPointers() {
    const { choice, evidence, kind } = state, city = this.#city, gateway = choice?.scope === "gateway";
    this.#pointers.clearLayers();
    for (const { rank, lat, lon } of state.repairs?.filter((each) => each.rank || !each.end).toReversed() ?? []) {
      const icon = L.divIcon({ className: "rank", html: element("span", rank && String(rank)), iconSize: [20, 20] });
      this.#pointers.addLayer(L.marker([lat, lon], { icon, interactive: false, keyboard: false, zIndexOffset: 1000 }));
    }
    const at = choice && this.#positionOf(choice);
    if (!at) return;
    const plain = { pane: "pointers", interactive: false, color: ACCENT, fill: false, weight: 1.5 };
    const ring = (place, style) => place && this.#pointers.addLayer(L.circleMarker(place, { ...plain, ...style }));
    const radius = this.#dots.radius + 2, shown = (sensor) => state.mode === "status" || sensor.kind === kind;
    for (const each of gateway ? city.sensorsWith("gateway", choice.id).filter(shown) : (evidence ?? [])) {
      ring(each.at, each.scope === "gateway" ? { radius: 2 * radius, dashArray: "3 3" } : { radius });
    }
    ring(at, { color: INK, radius: radius + 5, weight: 3.5, className: "chosen" });
  }

  #hover(point) {
    this.#mouse = point;
    const dot = point && this.#dots.nearest(point);
    byId("map").classList.toggle("pointing", Boolean(dot || (point && this.#labelAt(point))));
    if (!dot || (dot.cell && !dot.cell.values)) return this.#tip.close();
    let text = dot.place?.id ?? `Gateway ${dot.id} is silent`;
    if (dot.cell) {
      const { sensors, values } = dot.cell, kind = sensors.kind[dot.i], truth = values.truth?.[dot.i];
      text = `${sensors.id[dot.i]}: ${reading(dot.status, values.mean[dot.i], kind)} ${KINDS.get(kind).unit}`;
      if (dot.status !== "exact" && Number.isFinite(truth)) text += `, truth ${figure(truth, kind)}`;
    }
    // Leaflet would take a string as markup.
    this.#tip.setLatLng(this.map.containerPointToLatLng([dot.x, dot.y])).setContent(element("span", text));
    this.#tip.openOn(this.map);
  }
}

const marked = (lines) => (lines?.[0].stage in BORDERS ? lines[0] : null);

/** Other labels give one window's value, so this says what its own is an average of. */
function markedLabel(name, line, dark, windowS) {
  const { stage, rule, known, terms, exercise, old } = line, judged = known?.mean != null;
  const span = judged && (terms.daily ? "daily" : terms.average_s > windowS && `${exactDuration(terms.average_s)} average`);
  return element(
    `div.marked.${look(line)}`,
    exercise && element("i", "exercise"),
    element("span", `${SIGNS[stage]} ${name}`),
    ` ${rule}`,
    judged && element("b", known.lo < known.hi && "≈ ", amount(known.mean, terms.kind)),
    [span, old && "at the time", dark && `${SIGNS.dark} dark`].filter(Boolean).map((words) => element("i", words)),
  );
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
  const swatches = scale.bands.map(({ start, words, colours }, i) => {
    const swatch = element("span", element("b", i ? String(start) : "\u00a0"), words);
    swatch.style.borderImage = `linear-gradient(90deg, ${colours[0]}, ${colours.at(-1)}) 1`;
    return swatch;
  });
  const doubt = element("span.category", element("i"), "estimate that may be far worse");
  doubt.firstChild.style.background = DOUBT;
  const name = kindName(kind), { unit, derived } = KINDS.get(kind), shown = city.shown.length;
  const statuses = Object.entries(STATUSES).map(([status, label]) => entry(status, tally[status], label));
  const missed = entry("missed", tally.missed, `of ${count(tally.partial)} bounds miss the truth`);
  return [
    element("b", mode === "status" ? "All kinds" : `${name}${mode === "truth" ? " in truth" : ""}, ${unit}`),
    mode !== "status" && element("span.quiet", `${exactDuration(city.site.window_s)} average`),
    mode !== "status" && element("div.ramp", swatches),
    mode === "value" && doubt,
    derived && mode !== "status" && element("span.quiet", "From each district's temperature and humidity."),
    ...(!shown || (derived && mode !== "status") ? [] : mode === "truth" ? [missed] : statuses),
    tally.suspect && entry("suspect", tally.suspect, "suspect"),
    tally.places && entry("place", tally.places, tally.places === 1 ? "place" : "places"),
    city.hasGateways && entry("silent", city.silentGateways.length, `silent gateway${city.silentGateways.length === 1 ? "" : "s"}`),
    shown < city.cells.length &&
      element("span.quiet", shown ? "Counts are for this part of the city." : "Zoom in to see sensors."),
  ];
}
