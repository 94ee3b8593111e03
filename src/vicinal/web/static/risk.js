// The answer to "is anywhere over, and how sure are we?": the headline, the ranked districts and the recent past.

import { state } from "./address.js";
import { deskLinks } from "./desk.js";
import { pastOutage } from "./outages.js";
import { PHONE, amount, bound, byId, clock, duration, element, facts, figure, fill, kindName, link, listed, moment } from "./text.js";
import { exactDuration, heardText, liveShare, percent, plural, seconds, tag } from "./text.js";
import { isHazard, isNear, isSettled, look, nearest, reach, ruleAndPlace } from "./verdicts.js";

const THRESHOLD_AT = 0.6; // of a gauge's width
const UNDECIDED_SHOWN = 4, NEAREST_SHOWN = 3, OTHERS_SHOWN = 5, PHONE_SHOWN = 2;
const HEADLINES = [
  [["alert", "clearing"], "on alert"],
  [["pending"], "past a threshold"],
  [["warning"], "under a warning"],
  [["dark"], "dark"],
  [["undecided"], "undecided"],
  [["notice"], "in doubt by suspect sensors alone"],
];

const OLD = "at the time";

/** Late data that shows a past hazard opens no alert, so nothing is pending there. */
const isOverturned = ({ stage, known }) => stage === "pending" && Boolean(known.was) && known.was !== known.verdict;
const tags = (line) => [tag(isOverturned(line) ? side(line.terms) : line.stage, look(line)), line.exercise && [" ", tag("exercise")]];
const oldTag = (line) => line.old && [" ", tag(OLD, "old")];
const subject = (city, { place, district }) => (place ? ["place", place, place] : ["district", district, city.nameOf(district)]);
const side = (terms) => (terms.below ? "under" : "over");
const verdictWord = (verdict, terms) => ({ over: side(terms), under: side({ below: !terms.below }) })[verdict] ?? verdict;
const average = ({ average_s, stat }) => `${exactDuration(average_s)} ${stat === "leq" ? "Leq" : "average"}`;
const dayFigure = ({ daily, hours }) => `${daily === "mean" ? "mean" : `${daily} hour`}${hours ? "" : " of the day"}`;
const meaning = (terms) =>
  [`${side(terms)} ${terms.threshold} ${terms.unit}`, terms.daily ? dayFigure(terms) : average(terms), terms.hours, terms.days > 1 && `${terms.days} days in a row`].filter(Boolean).join(", ");
const advice = (alert) => alert?.advice && element("p.advice", alert.advice);
const since = (time) => `since ${moment(seconds(time))}`;

/** All is clear only if the node says so, what it said is fresh, and every district has a value. */
export function showAnswer(city, stale) {
  if (!city.risk) return fill("answer", element("h2.unknown", city.unpublished ? "Nothing was published then" : "Alerts are not known yet"));
  const { byDistrict, blind, madeUp, clear, groups, watched } = city.risk, old = stale || city.alertsOverdue, unknown = city.unknownDistricts;
  const gaps = unknown && { stage: "unknown", text: `${plural(unknown, "district")} unknown` }, exercises = counts(city.risk, true);
  // Anything real comes before an exercise, but on a simulated site the unknown districts are not real either.
  const [first, ...rest] = [...counts(city.risk, false), ...(city.site.simulated ? [...exercises, gaps] : [gaps, ...exercises])].filter(Boolean);
  const sure = clear && !old && city.isWhole, calm = !sure ? "No alerts known" : watched ? "All clear" : "No rule watches this city";
  const near = [...byDistrict.values()].filter((lines) => lines[0].stage === "under" && lines.some(isNear)).length;
  const partial = city.estimated(state.kind).filter((row) => row.status === "partial");
  const largest = city.outages.open.find(({ gateways, devices }) => gateways.some(({ end }) => !end) || devices.some(({ silent }) => silent));
  const doubts = [
    near && `${plural(near, "district")} near a threshold`,
    partial.length && `${plural(partial.length, "district")} estimated, ${partial.length > 1 ? "the worst " : ""}with ${heardText(partial[0])}`,
  ];
  fill(
    "answer",
    element(`h2.${first ? look(first) : sure ? "under" : "unknown"}`, first?.text ?? calm),
    rest.length && element("p", rest.map(({ text }) => text).join(" · ")),
    !first && sure && groups.length && element("p.quiet", "Everywhere that a rule watches is surely on the safe side of its threshold."),
    element("p.doubts", doubts.filter(Boolean).join(" · ")),
    largest && element("p", link("outage", largest.id, null, `${plural(city.outages.open.length, "outage")}${largest.devices.length ? "" : ": what to repair first"}`)),
    madeUp.size && element("p", tag("exercise"), ` The readings of ${plural(madeUp.size, "district")} are made up. They give no all-clear.`),
    old && element("p.problem", "This list is out of date. It is not an all-clear."),
    !old && blind.size && element("p.problem", `No fresh verdict for ${plural(blind.size, "district")}. This is not an all-clear.`),
  );
}

/** A district or place counts at its most pressing stage. It also counts for as long as it is dark, or has a notice. */
function counts({ byDistrict, byPlace }, exercise) {
  const ours = (subjects) => [...subjects.values()].map((lines) => lines.filter((line) => Boolean(line.exercise) === exercise));
  const subjects = [["district", ours(byDistrict)], ["place", ours(byPlace)]];
  return HEADLINES.flatMap(([stages, words]) => {
    const lasting = ["dark", "notice"].includes(stages[0]);
    const counted = (all) => all.flatMap((lines) => (lasting ? lines : lines.slice(0, 1)).find(({ stage }) => stages.includes(stage)) ?? []);
    const found = subjects.map(([noun, all]) => [noun, counted(all)]).filter(([, lines]) => lines.length);
    const who = found.map(([noun, lines]) => plural(lines.length, noun)).join(" and "), old = found.every(([, lines]) => lines.every((line) => line.old));
    return found.length ? { stage: stages[0], exercise, text: `${exercise ? "Exercise: " : ""}${who} ${words}${old ? ` ${OLD}` : ""}` } : [];
  });
}

export function showRisk(city) {
  if (!city.risk) return ["risk", "further", "calm"].forEach((id) => fill(id));
  const { groups, dark, notices } = city.risk, ofKind = groups.filter(({ terms }) => terms.kind === state.kind);
  const closest = nearest(ofKind.flatMap(({ lines }) => lines)), lowest = ofKind.find(({ rule }) => rule === closest?.rule);
  // Short of a warning, how much is estimated says more than the rules that this leaves undecided.
  const estimated = city.estimated(state.kind).length > 0, raised = city.risk.lines.some(isSettled), above = byId(raised ? "answer" : "outages");
  const most = PHONE.matches ? PHONE_SHOWN : Infinity;
  if (above.nextElementSibling !== byId("risk")) above.after(byId("risk"));
  const group = (each) => {
    const { rule, terms, lines } = each, settled = lines.filter(isSettled).length;
    const undecided = Math.min(lines.filter(isHazard).length - settled, estimated && each !== groups[0] ? 1 : UNDECIDED_SHOWN);
    const calm = Math.min(each === lowest && !estimated ? Infinity : lines.filter(isNear).length, NEAREST_SHOWN);
    const shown = Math.min(Math.max(settled + undecided + calm, 1), most), scale = scaleOf(terms, lines);
    return [
      element("h3", rule, element("span.quiet", ` ${meaning(terms)}`)),
      advice(lines.find(({ alert }) => alert)?.alert),
      ...listed(`rule ${rule}`, lines, shown, (line) => lineLink(city, line, scale)),
    ];
  };
  const plain = (title, note, lines) =>
    lines.length && [
      element("h3", title, element("span.quiet", ` ${note}`)),
      ...listed(title, lines, Math.min(OTHERS_SHOWN, most), (line) => lineLink(city, line)),
    ];
  const hazards = groups.filter(({ lines }) => isHazard(lines[0]));
  const first = groups.filter((each) => !hazards.includes(each) && (each.lines.some(isNear) || (each === lowest && !hazards.length)));
  // The rest comes after the estimated districts, and on a phone after the map.
  const urgent = raised && estimated ? hazards.filter(({ lines }) => isSettled(lines[0])) : hazards, later = hazards.filter((each) => !urgent.includes(each));
  const blocks = [...urgent.map(group), plain("dark", "a hazard may go unseen", dark)].filter(Boolean);
  const others = [...later.map(group), plain("suspect", "may be over, by its suspect sensors alone", notices), ...first.map(group)].filter(Boolean);
  const all = [...blocks, ...others], cut = PHONE.matches ? 1 : raised && estimated ? blocks.length : all.length;
  fill("risk", ...all.slice(0, cut));
  fill("further", ...all.slice(cut));
  fill("calm", ...groups.filter((each) => !hazards.includes(each) && !first.includes(each)).map(group));
}

function lineLink(city, line, scale) {
  const { stage, terms, known, alert } = line, [scope, id, title] = subject(city, line);
  const lacking = known && (alert ?? known).lacking_data && [" ", tag("lacking data", "unknown")];
  const name = element("span", element("b", title), " ", ...(stage !== "under" ? tags(line) : []), oldTag(line), lacking);
  const value = known ? figures(line) : element("span.quiet", since(alert.opened));
  const made = link(scope, id, (terms ?? alert.terms)?.kind, [name, value, known && gauge(line, scale)]);
  made.classList.add("line", ...look(line).split("."));
  if (state.choice?.scope === scope && state.choice.id === id) made.ariaCurrent = "true";
  return made;
}

/** One hour may decide a daily rule, with the others unknown, so it gets only the side that decides. */
function boundOf(known, { kind, daily, threshold }) {
  if (known.lo === known.hi) return "exact";
  const both = bound(known, kind), [low, high] = both.split(" to ");
  return daily && known.lo >= threshold ? `at least ${low}` : daily && known.hi <= threshold ? `at most ${high}` : both;
}

function figures({ known, terms }) {
  if (known.mean === null) return element("span.quiet", "no value");
  const range = element("span.quiet", ` (${boundOf(known, terms)})`);
  return element("span", element("b", figure(known.mean, terms.kind)), range);
}

/** The width of a gauge in the rule's unit. One group's gauges share it, and an outlier runs off the end. */
function scaleOf({ threshold }, lines) {
  const gaps = lines.flatMap(({ known }) => (known.mean === null ? [] : Math.abs(known.mean - threshold))).sort((a, b) => a - b);
  const usual = Math.max(1.2 * (gaps[gaps.length >> 1] ?? 0), 0.1 * Math.abs(threshold), 1) / THRESHOLD_AT;
  return Math.min(Math.max(usual, ...lines.map((line) => (1.1 * reach(line)) / (1 - THRESHOLD_AT))), 4 * usual);
}

/** The average and its bound, against the threshold. The hazard is always to the right. */
function gauge({ known, terms }, scale) {
  const at = (value) => 100 * Math.max(0, Math.min(1, THRESHOLD_AT + ((terms.below ? -1 : 1) * (value - terms.threshold)) / scale));
  const mark = (name, ...values) => {
    const made = element(`i.${name}`), places = values.map(at);
    made.style.left = `${Math.min(...places).toFixed(1)}%`;
    if (places.length > 1) made.style.width = `${Math.abs(places[1] - places[0]).toFixed(1)}%`;
    return made;
  };
  const marks = known.mean !== null && [mark("band", known.lo, known.hi), mark("mean", known.mean)];
  return element("span.gauge", marks, mark("threshold", terms.threshold));
}

const linesIn = (city, district) => city.risk?.byDistrict.get(district) ?? [];
const isDark = (city, district) => liveShare(city.rows(state.kind).get(district) ?? {}) <= 0.5 || linesIn(city, district).some(({ stage, old }) => stage === "dark" && !old);

/** Those that are not calm, and the nearest of the kind on show. */
function notable(lines) {
  const own = nearest(lines.filter(({ terms }) => terms?.kind === state.kind));
  return lines.filter((line) => line.stage !== "under" || line === own);
}

/** What each rule makes of one district. Gives {before, after} its value and chart. In the dark, those come first. */
export function judgements(city, district) {
  const shown = notable(linesIn(city, district)), made = shown.map((line) => judgement(city, line));
  const split = isDark(city, district) ? 0 : shown.findIndex(({ stage }) => stage === "undecided");
  const places = city.risk?.lines.filter((line) => line.place && line.district === district && line.stage !== "under") ?? [];
  const atPlaces = places.map((line) => judgement(city, line, [" at ", link("place", line.place, line.terms.kind)]));
  const [raised, undecided] = [true, false].map((settled) => atPlaces.filter((_, i) => isSettled(places[i]) === settled));
  return { before: [...(split < 0 ? made : made.slice(0, split)), ...raised], after: [...(split < 0 ? [] : made.slice(split)), ...undecided] };
}

/**
 * For a spot or a place: {caution, verdicts}. The caution goes before its value, and says why it cannot be
 * called safe. The verdicts are the place's own, and those of its district that are not calm.
 */
export function surroundings(city, at, place) {
  const own = city.risk?.byPlace.get(place) ?? [], district = (at && city.districtAt(at)) ?? own[0]?.district;
  const around = linesIn(city, district).filter(({ stage }) => stage !== "under");
  const [worst] = [...own, ...around].filter((line) => line.stage !== "under" && !line.old && !line.exercise && line.terms);
  const reason = isDark(city, district)
    ? "This area is dark: most of its readings are missing."
    : worst && `${worst.place ? "This place" : "Its district"} is ${HEADLINES.find(([stages]) => stages.includes(worst.stage))[1]}, by the rule "${worst.rule}".`;
  return {
    district,
    caution: reason && element("p.caution", `${reason} It cannot be called safe.`),
    verdicts: [
      ...notable(own).map((line) => judgement(city, line)),
      around.length > 0 && element("h3", `In ${city.nameOf(district)}`),
      ...around.map((line) => judgement(city, line)),
    ],
  };
}

function judgement(city, line, where = []) {
  const { rule, stage, terms, known, alert } = line, head = element("span", element("b", rule), where, " ", ...tags(line), oldTag(line));
  const toAcknowledge = alert && state.time === null && deskLinks(city, { acknowledge: "Acknowledge" }, { alert_id: alert.id });
  if (!known) {
    const when = element("span.quiet", since(alert.opened));
    return element("div.judged", element(`div.line.${look(line)}`, head, when), element("p.quiet", alert.summary), toAcknowledge);
  }
  const { lines } = city.risk.groups.find((group) => group.rule === rule), { kind } = terms;
  const about = {
    "As of": city.risk.blind.has(line.district) && moment(seconds(known.time)),
    Rule: `${kindName(kind)} ${meaning(terms)}`,
    Value: terms.daily && (terms.days > 1 ? "that of the mildest of those days" : "that of the last day, and not of the present"),
    [`${Number((100 * terms.confidence).toFixed(6))}% bound`]: known.mean !== null && boundOf(known, terms),
    [`Chance ${side(terms)}`]: known.probability !== null && percent(known.probability),
    Heard: `${percent(known.observed)} of readings`,
    Suspects: known.suspects.length && element("span.chips", known.suspects.map((id) => link("sensor", id, kind))),
    "With them": known.as_read !== null && amount(known.as_read, kind),
    Warned: alert?.warned && moment(seconds(alert.warned)),
    Open: alert?.type === "alert" && since(alert.opened),
  };
  const value = element("b", known.mean === null ? "no value" : amount(known.mean, kind));
  const notes = { pending: `It is surely ${side(terms)}. The alert opens once that has lasted ${exactDuration(terms.duration_s)}.` };
  const late = known.was === known.verdict ? "These figures include late data." : `Late data has changed this. It was ${verdictWord(known.was, terms)} at the time.`;
  return element(
    "div.judged",
    element(`div.line.${look(line)}`, head, value, gauge(line, scaleOf(terms, lines))),
    advice(alert),
    facts(about),
    element("p.quiet", known.was ? late : (notes[stage] ?? alert?.summary)),
    toAcknowledge,
  );
}

export function showRecent(city) {
  const item = (record) => {
    const corrected = record.type === "correction";
    const what = corrected
      ? `corrected: ${clock(seconds(record.start))} to ${clock(seconds(record.end))} was ${verdictWord(record.now, record.terms)}`
      : `${record.type} ${record.state}, after ${duration(seconds(record.closed) - seconds(record.opened))}`;
    const { rule, place } = ruleAndPlace(record.rule), [scope, id, title] = subject(city, { ...record, place });
    const name = link(scope, id, record.terms?.kind, title, seconds(record.furthest?.time ?? record.opened ?? record.end));
    const made = element("li", element("span.quiet", `${moment(seconds(record.issued ?? record.closed))} `), name, ` ${rule} ${what}`, record.simulated && [" ", tag("exercise")]);
    return Object.assign(made, { title: record.summary });
  };
  const { records, failed, unavailable, more } = city.past;
  const lack = failed
    ? `Past alerts cannot be read just now${records.length ? ", so this list may be out of date" : ""}. Trying again.`
    : unavailable.length && `The past alerts of ${plural(unavailable.length, "district")} cannot be read just now.`;
  const endS = (record) => seconds(record.issued ?? record.closed ?? record.end);
  const ended = [...records, ...city.outages.past.filter((each) => !each.merged_into)].sort((a, b) => endS(b) - endS(a));
  const either = (record) => (record.gateways ? element("li", element("span.quiet", `${moment(endS(record))} `), pastOutage(record)) : item(record));
  fill(
    "recent",
    (ended.length || lack) && [
      element("h2", state.time === null ? "In the last day" : "In the day before"),
      lack && element("p.problem", lack),
      element("ul", listed("recent", ended, OTHERS_SHOWN, either)),
      more && element("p.quiet", "Only the newest are listed."),
    ],
  );
}
