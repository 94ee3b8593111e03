// Joins the parts: the feed, the reader's choices, and what is drawn.

import { addressOf, readAddress, state, writeAddress } from "./address.js";
import { City } from "./city.js";
import { Detail } from "./detail.js";
import { Devices } from "./devices.js";
import { offerSearch } from "./find.js";
import { Nodes, paced } from "./nodes.js";
import { showOutages } from "./outages.js";
import { showDistricts, showEstimated, showFreshness, showGateways, showSuspects } from "./panels.js";
import { showAnswer, showRecent, showRisk } from "./risk.js";
import { KINDS, byId, element, fill, kindName, liveShare, seconds, unfolded } from "./text.js";
import { TimeControl } from "./time.js";
import { isHazard } from "./verdicts.js";
import { View } from "./view.js";

const ROOMY = matchMedia("(min-width: 1200px)"); // as in map.css

const nodes = new Nodes();
const city = new City(nodes, draw);
const view = new View(city, chooseOnMap, draw);
const detail = new Detail(nodes, city, draw);
const devices = new Devices(nodes, draw);
const timeControl = new TimeControl(city);
let frame = 0, suggesting = true, opened = false;
let unrevealed = null; // a choice that the map is to go to, once its position is known
let covered = null; // a choice that a phone's sheet may lie over

/** However often it is called, the page is drawn once a frame. */
function draw() {
  frame ||= requestAnimationFrame(() => {
    frame = 0;
    if (!KINDS.size || (!KINDS.has(state.kind) && city.cells.some((cell) => !cell.shapes) && nodes.starting)) return tick();
    showControls();
    if (!opened) open(!state.at);
    if (suggesting && ROOMY.matches && (!state.choice || state.choice.suggested)) suggest();
    detail.draw();
    view.draw();
    if (unrevealed && unrevealed === state.choice && view.reveal(unrevealed)) unrevealed = null;
    showRisk(city);
    showEstimated(city, state.kind);
    showOutages(city);
    showRecent(city);
    showGateways(city);
    showSuspects(city);
    devices.draw();
    showDistricts(city, state.kind);
    writeAddress();
    tick();
    if (covered && covered === state.choice && view.uncover(covered)) covered = null;
  });
}

function tick() {
  city.followClock();
  if (city.findLapsed()) draw();
  showAnswer(city, showFreshness(city, nodes));
}

function showControls() {
  const radio = (value) => Object.assign(element("input"), { type: "radio", name: "kind", value });
  if (!KINDS.has(state.kind)) state.kind = KINDS.has("pm25") ? "pm25" : [...KINDS.keys()][0];
  fill("kinds", [...KINDS.keys()].map((kind) => element("label", radio(kind), kindName(kind))));
  timeControl.draw();
  byId("simulated").hidden = !city.site.simulated;
  byId("truth-mode").hidden = !city.site.truth;
  for (const input of document.querySelectorAll("[type=radio]")) input.checked = state[input.name] === input.value;
}

/** Until the reader chooses, the panel shows the district that is heard least, among those at risk if any is. */
function suggest() {
  const rows = city.rows(state.kind), shown = rows.get(state.choice?.id);
  const hazards = city.risk?.lines.filter((line) => isHazard(line) && !line.place && line.terms.kind === state.kind) ?? [];
  const [least] = [...rows.values()].sort((a, b) => liveShare(a) - liveShare(b));
  const [worst] = hazards.sort((a, b) => a.known.observed - b.known.observed);
  const candidate = worst ? rows.get(worst.district) : least, eligible = !worst || hazards.some(({ district }) => district === shown?.id);
  if (!candidate || (eligible && shown && liveShare(candidate) > liveShare(shown) - 0.2)) return;
  state.choice = { scope: "district", id: candidate.id, suggested: true };
  detail.open();
}

/** Shows the choice that the address names. With `reveal`, the map goes to it as well. */
function open(reveal) {
  opened = true;
  if (state.at) view.restore(state.at);
  detail.open();
  if (!state.choice || !reveal) return;
  state.choice.linked = true;
  if (["point", "place"].includes(state.choice.scope)) covered = state.choice;
  if (["district", "sensor", "gateway"].includes(state.choice.scope)) locate();
  else unrevealed = state.choice;
}

const locate = paced(async () => {
  const choice = state.choice, found = choice && (await city.find(choice.id, choice.scope, state.kind));
  if (found && state.choice === choice) view.goTo(found);
}, 0);

function chooseOnMap(scope, id, kind) {
  history.pushState(null, "", addressOf(scope, id, kind));
  const { at } = state;
  readAddress();
  state.at = at;
  covered = state.choice;
  detail.open();
  draw();
}

function close() {
  suggesting = false;
  state.choice = null;
  detail.open();
  draw();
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

addEventListener("hashchange", () => {
  const { choice, time } = state;
  readAddress();
  const timed = state.time !== time && state.choice?.id === (choice?.suggested ? undefined : choice?.id); // only the time has changed
  city.followTime();
  if (!opened) return;
  showControls();
  open(!state.at && !timed);
  if (!timed) detail.focus();
  draw();
});
document.addEventListener("change", ({ target }) => {
  if (target.type !== "radio") return;
  state[target.name] = target.value;
  city.followTime();
  const { choice, kind } = state;
  if (target.name === "kind" && choice?.scope === "sensor" && city.sensor(choice.id, kind)?.kind !== kind) return close();
  if (target.name !== "mode") detail.open();
  draw();
});
document.addEventListener("click", ({ target }) => {
  if (!target.matches("button.more")) return;
  if (!unfolded.delete(target.value)) unfolded.add(target.value);
  draw();
});
document.addEventListener("keydown", ({ key }) => key === "Escape" && state.choice && close());
byId("close").addEventListener("click", close);
byId("whole").addEventListener("click", () => view.showWhole());
offerSearch(city);
setInterval(tick, 1000);

readAddress();
city.followTime();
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
