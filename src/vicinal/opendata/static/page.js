// The public page. Each kind's file of data calls `show`. Its address may name a kind, an index and a district.
"use strict";

const BASES = ["As the sensor read it", "Estimated, as readings are missing", "Corrected by reference stations"];
const [MEASURED, ESTIMATED, CORRECTED, DOUBTED, UNKNOWN] = [0, 1, 2, 3, 4];
const OLD_S = 2 * 3600, REFRESH_MS = 300_000, REACH_PX = 24;
const NO_VALUE = "#ffffff", NO_BANDS = "#7f9bb8";

const byId = (id) => document.getElementById(id);
const asked = new URLSearchParams(location.search);
const choice = { index: asked.get("index")?.toLowerCase(), district: asked.get("district") ?? "", sensor: null };
let data = null, points = [], failed = false;

const map = L.map("map", { attributionControl: false, scrollWheelZoom: window === top, maxZoom: 17, zoomSnap: 0.5 });
if (byId("map").dataset.tiles) L.tileLayer(byId("map").dataset.tiles).addTo(map);
L.control.scale().addTo(map);
const dots = new (L.GridLayer.extend({ createTile: drawTile }))({ zIndex: 2 }).addTo(map);
const ring = L.circleMarker([0, 0], { radius: 11, color: "#1c2530", fill: false, interactive: false });

function element(name, ...children) {
  const made = document.createElement(name);
  made.append(...children);
  return made;
}

function dot([low, high], estimated = false) {
  const made = element("span");
  made.className = estimated ? "dot estimated" : "dot";
  made.style.background = `linear-gradient(90deg, ${low} 50%, ${high} 50%)`;
  return made;
}

/** Each is [start, words, colour]. */
function bands() {
  return data.indexes[byId("index").selectedIndex]?.[1] ?? [];
}

/** The bands in which a row's bound begins and ends. Null if it has no value to be trusted, or its kind no bands. */
function reach(rows, at, all = bands()) {
  if (rows.basis[at] >= DOUBTED || !all.length) return null;
  return [rows.lo[at], rows.hi[at]].map((value) => all.findLast(([start]) => start <= value) ?? all[0]);
}

function colours(rows, at, all = bands()) {
  return reach(rows, at, all)?.map((band) => band[2]) ?? Array(2).fill(rows.basis[at] >= DOUBTED ? NO_VALUE : NO_BANDS);
}

function words(rows, at) {
  if (rows.basis[at] === UNKNOWN) return "No value";
  if (rows.basis[at] === DOUBTED) return "In doubt";
  const [low, high] = reach(rows, at) ?? [];
  const text = !low ? `${rows.mean[at]} ${data.unit}` : low === high ? low[1] : `${low[1]} to ${high[1]}`;
  return rows.basis[at] === ESTIMATED ? `${text} (estimated)` : rows.lacking?.[at] ? `${text} (where measured)` : text;
}

function describe(name, rows, at) {
  const [mean, lo, hi, basis] = [rows.mean[at], rows.lo[at], rows.hi[at], rows.basis[at]];
  let note = `${mean} ${data.unit}${lo < hi ? `, and 95% sure to be from ${lo} to ${hi}` : ""}. `;
  if (basis === UNKNOWN) note = "This hour has too few valid readings.";
  else if (basis === DOUBTED) note = `It read ${mean} ${data.unit}. That may be a fault, or a source close by.`;
  else if (rows.lacking?.[at]) note += "The mean of the readings that came. The missing ones cannot be estimated.";
  else if (basis === MEASURED && rows === data.districts) note += "As its sensors read it.";
  else note += `${BASES[basis]}.`;
  if (rows.suspect[at] && basis < DOUBTED) note += " Some readings are in doubt.";
  return [element("strong", dot(colours(rows, at), basis === ESTIMATED), `${name}: ${words(rows, at)}`), element("small", note)];
}

function drawAnswer() {
  const { sensors, districts } = data, sensor = sensors.id.indexOf(choice.sensor), district = districts.id.indexOf(choice.district);
  const own = sensors.id.filter((_, at) => district >= 0 && sensors.district[at] === district);
  byId("sensor").replaceChildren(new Option("All its sensors", ""), ...own.map((id) => new Option(`Sensor ${id}`, id)));
  byId("sensor").value = own.includes(choice.sensor) ? choice.sensor : "";
  byId("sensor").hidden = !own.length;
  ring.remove();
  if (sensor >= 0) {
    ring.setLatLng([sensors.lat[sensor], sensors.lon[sensor]]).addTo(map);
    byId("answer").replaceChildren(...describe(`Sensor ${choice.sensor}`, sensors, sensor));
  } else if (district >= 0) {
    byId("answer").replaceChildren(...describe(districts.name[district], districts, district));
  } else {
    const count = (...bases) => sensors.basis.filter((basis) => bases.includes(basis)).length.toLocaleString("en");
    byId("answer").replaceChildren(
      element("strong", `${count(MEASURED, CORRECTED)} of ${sensors.id.length.toLocaleString("en")} sensors measured this hour`),
      element("small", `${choice.district && `There is no district "${choice.district}" with such sensors. `}Estimated: ${count(ESTIMATED)}. Choose a district, or a dot on the map.`),
    );
  }
}

function drawLegend() {
  const all = bands(), entries = all.map(([start, text, colour], at) => [[colour, colour], at ? `${text}, from ${start}` : text]);
  if (all.length > 1) entries.push([[all[0][2], all[1][2]], "Anywhere between"]);
  entries.push([[NO_BANDS, NO_BANDS], "Estimated", true], [[NO_VALUE, NO_VALUE], "No value, or in doubt"]);
  byId("legend").replaceChildren(...entries.map(([pair, text, estimated]) => element("li", dot(pair, estimated), text)));
}

function drawTile({ x, y, z }) {
  const canvas = element("canvas"), size = 256, scale = devicePixelRatio, radius = points.length > 500 && z < 10 ? 3.5 : 7;
  canvas.width = canvas.height = size * scale;
  const pen = canvas.getContext("2d");
  pen.scale(scale, scale);
  pen.strokeStyle = "#1c253070";
  pen.lineWidth = radius / 7;
  for (const point of points) {
    const left = point.x * 2 ** z - x * size, top = point.y * 2 ** z - y * size;
    if (Math.max(Math.abs(left - size / 2), Math.abs(top - size / 2)) > size / 2 + radius + 1) continue;
    point.colours.forEach((colour, half) => {
      pen.beginPath();
      pen.arc(left, top, radius, Math.PI / 2, -Math.PI / 2, half > 0);
      pen.fillStyle = colour;
      pen.fill();
      pen.stroke();
    });
    if (!point.estimated) continue;
    pen.beginPath();
    pen.arc(left, top, radius / 2, 0, 2 * Math.PI);
    pen.fillStyle = NO_VALUE;
    pen.fill();
  }
  return canvas;
}

/** Higher values are drawn last, so that no crowd of dots hides one. */
function draw() {
  const { sensors } = data, all = bands(), height = (at) => (sensors.basis[at] < DOUBTED ? sensors.lo[at] : -Number.MAX_VALUE);
  points = sensors.id.map((_, at) => ({ at, ...map.project([sensors.lat[at], sensors.lon[at]], 0), colours: colours(sensors, at, all), estimated: sensors.basis[at] === ESTIMATED }));
  points.sort((a, b) => height(a.at) - height(b.at));
  dots.redraw();
  const { districts } = data, order = [...districts.id.keys()].sort((a, b) => districts.name[a].localeCompare(districts.name[b], "en", { numeric: true }));
  const named = districts.name.findIndex((name) => name.toLowerCase() === choice.district.toLowerCase());
  if (!districts.id.includes(choice.district) && named >= 0) choice.district = districts.id[named];
  byId("district").replaceChildren(new Option("All districts", ""), ...order.map((at) => new Option(`${districts.name[at]}: ${words(districts, at)}`, districts.id[at])));
  byId("district").value = districts.id.includes(choice.district) ? choice.district : "";
  byId("district").hidden = false;
  drawAnswer();
  drawLegend();
}

function drawAge() {
  const when = data && new Date(1000 * data.end_s).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  const old = Boolean(data) && Date.now() / 1000 - data.end_s > OLD_S;
  document.body.classList.toggle("old", old);
  byId("hour").textContent = data ? `Means of the hour to ${when}, in ${data.unit}.` : "";
  byId("problem").textContent = old ? `These values are out of date. They are from ${when}.` : failed && !data ? "The values could not be loaded." : "";
}

function frame() {
  const { sensors, districts } = data, district = districts.id.indexOf(choice.district);
  const shown = [...sensors.id.keys()].filter((at) => district < 0 || sensors.district[at] === district);
  if (shown.length) map.fitBounds(shown.map((at) => [sensors.lat[at], sensors.lon[at]]), { padding: [16, 16], maxZoom: 15, animate: false });
}

function show(given) {
  if (given.kind !== byId("kind").value) return;
  const isFirst = map.getZoom() === undefined;
  [data, failed] = [given, false];
  byId("index").replaceChildren(...data.indexes.map(([name]) => new Option(`${name} index`, name.toLowerCase())));
  byId("index").selectedIndex = Math.max(data.indexes.findIndex(([name]) => name.toLowerCase() === choice.index), 0);
  byId("index").hidden = data.indexes.length < 2;
  draw();
  drawAge();
  map.invalidateSize();
  if (isFirst) frame();
}

function load() {
  const script = element("script");
  script.src = `${byId("kind").selectedOptions[0].dataset.file}?${Math.floor(Date.now() / REFRESH_MS)}`;
  script.onload = script.onerror = (event) => {
    script.remove();
    failed = event.type === "error";
    drawAge();
  };
  document.head.append(script);
}

map.on("click", (event) => {
  const zoom = map.getZoom(), { x, y } = map.project(event.latlng, 0), away = (point) => Math.hypot(point.x - x, point.y - y) * 2 ** zoom;
  const nearest = points.reduce((best, point) => (away(point) <= (best ? away(best) : REACH_PX) ? point : best), null);
  choice.sensor = nearest && data.sensors.id[nearest.at];
  if (data) drawAnswer();
});
byId("index").onchange = () => {
  choice.index = byId("index").value;
  draw();
};
byId("district").onchange = () => {
  Object.assign(choice, { district: byId("district").value, sensor: null });
  drawAnswer();
  frame();
};
byId("sensor").onchange = () => {
  choice.sensor = byId("sensor").value;
  drawAnswer();
};
byId("kind").onchange = () => {
  [data, points] = [null, []];
  for (const id of ["answer", "legend"]) byId(id).replaceChildren();
  byId("index").hidden = byId("district").hidden = byId("sensor").hidden = true;
  dots.redraw();
  load();
};
new ResizeObserver(() => map.invalidateSize()).observe(byId("map"));

if (byId("kind").options.length) {
  byId("kind").selectedIndex = Math.max([...byId("kind").options].findIndex((each) => each.value === asked.get("kind")), 0);
  load();
  setInterval(load, REFRESH_MS);
} else {
  byId("answer").textContent = "No whole hour has been published yet.";
}
