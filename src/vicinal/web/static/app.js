// Joins the parts: the feed, the reader's choices, and what is drawn.

import { City } from "./city.js";
import { Detail } from "./detail.js";
import { Nodes } from "./nodes.js";
import { rankedRows, showAlerts, showDistricts, showFreshness, showGateways } from "./panels.js";
import { byId, seconds } from "./text.js";
import { View } from "./view.js";

const input = (name, which) => document.querySelector(`input[name=${name}]${which}`);
const checked = (name) => input(name, ":checked").value;

const state = { kind: checked("kind"), mode: checked("mode"), span: checked("span"), choice: null, evidence: null };
const nodes = new Nodes();
const city = new City(nodes, draw);
const view = new View(city, state, choose, draw);
const detail = new Detail({ nodes, city, state, view, choose, draw });
let frame = 0, suggested = null;

/** However often it is called, the page is drawn once a frame. */
function draw() {
  frame ||= requestAnimationFrame(() => {
    frame = 0;
    if (!city.site) return;
    byId("simulated").hidden = !city.site.simulated;
    byId("truth-mode").hidden = !city.site.truth;
    if (state.choice === suggested) suggest();
    view.draw();
    showDistricts(city, state.kind, reveal);
    showGateways(city, (at) => view.goTo(at));
    tick();
  });
}

function tick() {
  showAlerts(city, showFreshness(city, nodes), reveal);
}

/** Until the reader chooses, the panel shows the district that is heard least, unless it is a close call. */
function suggest() {
  const [row] = rankedRows(city, state.kind).sort((a, b) => a.observed - b.observed);
  const shown = city.rows(state.kind).get(suggested?.id);
  if (row && (!shown || row.observed < shown.observed - 0.2)) choose((suggested = { scope: "district", id: row.id }));
}

function choose(choice, kind = state.kind) {
  Object.assign(state, { choice, kind });
  input("kind", `[value=${kind}]`).checked = true;
  detail.open();
  draw();
}

/** A choice made away from the map. */
function reveal(choice, kind) {
  choose(choice, kind);
  if (choice.scope === "district") view.goToDistrict(choice.id);
  byId("detail").scrollIntoView({ block: "nearest" });
}

function find(id) {
  if (city.districts.some((district) => district.id === id)) return reveal({ scope: "district", id });
  const sensor = city.sensor(id), gatewayAt = city.gatewayAt(id);
  if (sensor || gatewayAt) view.goTo(sensor?.at ?? gatewayAt);
  if (sensor || !gatewayAt) reveal({ scope: "sensor", id }, sensor?.kind);
}

function askToken(refused) {
  const dialog = byId("sign-in"), form = dialog.querySelector("form");
  byId("refused").hidden = !refused;
  dialog.onclose = () => dialog.showModal();
  dialog.showModal();
  return new Promise((resolve) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      resolve(form.elements.token.value.trim());
      form.reset();
      dialog.onclose = null;
      dialog.close();
    };
  });
}

document.addEventListener("change", ({ target }) => {
  if (target.type !== "radio") return;
  state[target.name] = target.value;
  if (target.name !== "mode") detail.open();
  draw();
});
byId("find").addEventListener("submit", (event) => {
  event.preventDefault();
  if (city.site) find(event.target.querySelector("input").value);
});
setInterval(tick, 1000);

nodes.follow({
  askToken,
  joined() {
    city.reload();
    detail.doubt(0, Infinity);
  },
  changed(notice) {
    city.note(notice);
    detail.doubt(seconds(notice.window_start), seconds(notice.window_start) + (city.site?.window_s ?? 1));
  },
});
