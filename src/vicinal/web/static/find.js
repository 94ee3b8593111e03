// The search box, and the button for the reader's own position.

import { addressOf, spotId, state } from "./address.js";
import { byId, element, fill, kindName, link } from "./text.js";

const DEGREES = String.raw`([-+−]?\d+(?:[.,]\d+)?)\s*°?\s*`;
const COORDINATES = new RegExp(String.raw`^\s*\(?${DEGREES}([NS])?(?:\s*[,;]\s*|\s+)${DEGREES}([EW])?\)?\s*$`, "i");

/** [lat, lon] from text such as "53.35, -6.26" or "53,35° N 6,26° W". Otherwise null. */
function coordinates(text) {
  const parts = COORDINATES.exec(text);
  const degrees = (digits, side) => Number(digits.replace(",", ".").replace("−", "-")) * (/[SW]/i.test(side ?? "") ? -1 : 1);
  return parts && [degrees(parts[1], parts[2]), degrees(parts[3], parts[4])];
}

const say = (words) => fill("matches", element("li.problem", words));

/** A label such as an address leads to the kind on show: to the sensor that has it, or else to its spot. */
const targetOf = ({ scope, id, kind, at }) => (scope === "sensor" && kind !== state.kind ? ["point", spotId(at)] : [scope, id]);

function matchItem(match) {
  const { scope, id, kind, text } = match, [target, targetId] = targetOf(match);
  const what = target === "point" ? `${kindName(state.kind)} at this spot` : scope === "sensor" ? `${kindName(kind)} sensor ${id}` : scope;
  return element(
    "li",
    link(target, targetId, null, [text, element("span.quiet", ` ${what}`)]),
    target === "point" && link("sensor", id, kind, element("span.quiet", `or its ${kindName(kind)} sensor ${id}`)),
  );
}

async function find(city, text) {
  const { found, matches, more } = await city.search(text), spot = coordinates(text);
  fill("matches");
  if (found) location.hash = addressOf(found.scope, found.id, found.kinds.includes(state.kind) ? null : found.kinds[0]);
  else if (spot && (Math.abs(spot[0]) > 90 || Math.abs(spot[1]) > 180)) say("Give the latitude and then the longitude, in degrees.");
  else if (spot) location.hash = addressOf("point", spotId(spot));
  else if (matches.length === 1) location.hash = addressOf(...targetOf(matches[0]));
  else if (!matches.length) say("Nothing has that name. Try a part of it, or click the map.");
  else fill("matches", matches.map(matchItem), more && element("li.quiet", "There are more. Type more of the name."));
}

export function offerSearch(city) {
  const form = byId("find");
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    find(city, form.querySelector("input").value).catch(() => say("No node answers just now."));
  });
  form.addEventListener("input", () => fill("matches"));
  document.addEventListener("click", () => setTimeout(() => fill("matches")));
  addEventListener("hashchange", () => fill("matches"));
  byId("locate").addEventListener("click", (event) => {
    event.stopPropagation();
    navigator.geolocation.getCurrentPosition(
      ({ coords }) => (location.hash = addressOf("point", spotId([coords.latitude, coords.longitude]))),
      () => say(`Your browser gave no location. Search for an address, a district or coordinates${city.site?.streets.tiles ? ", or click your spot on the map" : ""}.`),
      { timeout: 15000 },
    );
  });
}
