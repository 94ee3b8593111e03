// Outages: the list of the open ones, and the panel with the order of repair of the chosen one.

import { state } from "./address.js";
import { duration, element, facts, fill, link, listed, moment, percent, plural, seconds, tag } from "./text.js";
import { ruleAndPlace } from "./verdicts.js";

const OUTAGES_SHOWN = 3, FIRST_SHOWN = 3, GATEWAYS_SHOWN = 20, VERDICTS_SHOWN = 6;
const PEAK_SAMPLES = 5;
export const LINKS = {
  unreachable: { words: "unreachable", advice: "Check its power and its uplink." },
  connected: { words: "hears nothing", advice: "It is connected, so check its sensors, their radio or their broker." },
};

const shared = (outage) => Object.entries(outage.labels).map((each) => each.join(" ")).join(" · ");

const total = (devices, field) => devices.reduce((sum, each) => sum + each[field], 0);

function title({ gateways, devices, hubs_silent, end }) {
  if (devices.length) {
    const out = total(devices, end ? "devices" : "silent");
    return !out ? `${plural(total(devices, "devices"), "device")} back` : hubs_silent ? `No hub report${end ? "ed" : "s"}` : `${plural(out, "device")} silent`;
  }
  const all = plural(gateways.length, "gateway"), out = gateways.filter((each) => end || !each.end).length;
  return out === gateways.length ? `${all} out` : out ? `${out} of ${all} out` : `${all} back`;
}

const isBack = ({ gateways, devices }) => gateways.every(({ end }) => end) && !total(devices, "silent");

/** As `peakS`, for devices. Their record does not say when each came back, so it asks how many were silent at a few times. */
export async function devicesPeakS(outage, windowS, outageAt) {
  const startS = seconds(outage.start), windows = (seconds(outage.end) - startS) / windowS;
  const counts = Array.from({ length: PEAK_SAMPLES }, (_, i) => (i + 1) / PEAK_SAMPLES).flatMap((share) => [windows * share, windows ** share]);
  const times = [...new Set(counts.map((each) => startS + Math.ceil(each) * windowS))];
  const silent = await Promise.all(times.map(async (s) => [total((await outageAt(s))?.devices ?? [], "silent"), s]));
  return silent.sort((a, b) => b[0] - a[0] || b[1] - a[1])[0][1];
}

/** The last moment at which most of its gateways were still out. */
export function peakS(outage) {
  const spells = outage.gateways.map(({ start, end }) => [seconds(start), Math.min(seconds(end ?? outage.end), seconds(outage.end))]);
  const out = (s) => spells.filter(([startS, endS]) => startS < s && s <= endS).length;
  return spells.map(([, endS]) => [out(endS), endS]).sort((a, b) => b[0] - a[0])[0][1];
}

export function showOutages(city) {
  const { open, failed, unavailable } = city.outages;
  const item = (outage) => {
    const silent = outage.gateways.filter(({ end }) => !end), first = silent.filter(({ rank }) => rank).slice(0, FIRST_SHOWN);
    const states = Object.entries(Object.groupBy(outage.gateways, (each) => (each.end ? "back" : LINKS[each.link].words)));
    return element(
      failed || outage.unconfirmed ? "li.unconfirmed" : "li",
      link("outage", outage.id, null, element("b", title(outage))),
      (failed || outage.unconfirmed) && [" ", tag("as last seen", "old")],
      element("span.quiet", ` ${isBack(outage) ? "after falling silent at" : "since"} ${moment(seconds(outage.start))}`),
      element("div.quiet", [shared(outage), ...states.map(([words, own]) => `${own.length} ${words}`)].filter(Boolean).join(" · ")),
      outage.devices.length && element("div.quiet", `in ${outage.devices.length > 1 ? plural(outage.devices.length, "district") : city.nameOf(outage.devices[0].district)}`),
      first.length && element("div.chips", "Repair first:", first.map(({ id }) => link("gateway", id))),
    );
  };
  fill(
    "outages",
    (open.length || failed || unavailable.length) && [
      element("h2", open.length ? plural(open.length, "outage") : "Outages"),
      failed && element("p.problem", "Outages cannot be read just now. Trying again."),
      !failed && unavailable.length && element("p.problem", `The outages of ${plural(unavailable.length, "district")} cannot be read${state.time === null ? " just now" : ""}.`),
      element("ul", listed("outages", open, OUTAGES_SHOWN, item)),
    ],
  );
}

/** An ended outage, for the list of the recent past. A link with no time finds the peak once it is followed. */
export function pastOutage(outage) {
  const lasted = duration(seconds(outage.end) - seconds(outage.start));
  return [link("outage", outage.id, null, title(outage), outage.devices.length ? null : peakS(outage)), ` for ${lasted} `, element("span.quiet", shared(outage))];
}

export function showOutage(city, outage) {
  const startS = seconds(outage.start), endS = outage.end ? seconds(outage.end) : (city.closeS ?? city.nowS);
  const district = (id) => link("district", id, null, city.nameOf(id));
  fill(
    "reading",
    element("h2", title(outage), " ", tag(outage.state, outage.end ? "ended" : "dark")),
    element("p", endS < startS ? `It began later, at ${moment(startS)}.` : !outage.end && isBack(outage) ? `They fell silent at ${moment(startS)}.` : `${outage.end ? "From" : "Since"} ${moment(startS)}, for ${duration(endS - startS)}.`),
    outage.merged_into && element("p", "It has grown into ", link("outage", outage.merged_into, null, "a larger outage"), "."),
    !outage.complete && element("p.problem", "It may reach into districts that cannot be read just now."),
    facts({ ...outage.labels, In: element("span.chips", outage.districts.map(district)) }),
  );
  const verdict = (each) => {
    const { rule, place } = ruleAndPlace(each.rule);
    return place ? `${rule} at ${place}` : `${rule} in ${city.nameOf(each.district)}`;
  };
  const gateway = (each) => {
    const own = Object.entries(each.labels).filter(([name]) => !Object.hasOwn(outage.labels, name));
    const status = each.end ? element("span.quiet", `back at ${moment(seconds(each.end))}`) : tag(LINKS[each.link].words, each.link);
    return element(
      "li.repair",
      element("b", each.rank && String(each.rank)),
      element("span", link("gateway", each.id), " ", status),
      element("b", each.gain !== null && `−${percent(each.gain)}`),
      own.length && element("div.quiet", own.map(([, value]) => value).join(" · ")),
      each.settles.length && element("div.settles", `Settles ${each.settles.map(verdict).join("; ")}`),
    );
  };
  const area = (each) => element("li", district(each.district), element("span.quiet", ` ${plural(outage.end ? each.devices : each.silent, "device")} silent`));
  const ranked = outage.gateways.some(({ rank }) => rank);
  const lost = (each) => element("li", verdict(each), element("span.quiet", ` for ${duration(each.undecided_s)}`));
  fill(
    "evidence",
    element("h3", ranked ? "Order of repair" : outage.devices.length ? "Devices" : "Gateways"),
    ranked && element("p.quiet", `${outage.end ? "At its peak, each repair would have narrowed" : "Each repair should narrow"} the districts' bounds by this share, after those above it.`),
    element("ul", outage.devices.length ? listed("repairs", outage.devices, GATEWAYS_SHOWN, area) : listed("repairs", outage.gateways, GATEWAYS_SHOWN, gateway)),
    outage.lost_verdicts.length && [element("h3", "Verdicts left undecided"), element("ul", listed("lost", outage.lost_verdicts, VERDICTS_SHOWN, lost))],
  );
  state.repairs = [...outage.gateways, ...outage.devices];
}
