// The answer to "is anywhere over, and how sure are we?": the headline, the ranked districts and the recent past.

import { state } from "./address.js";
import { pastOutage } from "./outages.js";
import { amount, bound, byId, clock, duration, element, facts, figure, fill, kindName, link, listed, moment } from "./text.js";
import { exactDuration, percent, plural, seconds, tag } from "./text.js";
import { isHazard, isNear, isSettled, look, nearest, reach } from "./verdicts.js";

const THRESHOLD_AT = 0.6; // of a gauge's width
const UNDECIDED_SHOWN = 4, NEAREST_SHOWN = 3, OTHERS_SHOWN = 5;
const HEADLINES = [
  [["alert", "clearing"], "on alert"],
  [["pending"], "past a threshold"],
  [["warning"], "under a warning"],
  [["dark"], "dark"],
  [["undecided"], "undecided"],
  [["notice"], "in doubt by suspect sensors alone"],
];

const tags = (line) => [tag(line.stage, look(line)), line.exercise && [" ", tag("exercise")]];
const side = (terms) => (terms.below ? "under" : "over");
const average = ({ average_s, stat }) => `${exactDuration(average_s)} ${stat === "leq" ? "Leq" : "average"}`;
const dayFigure = ({ daily, hours }) => `${daily === "mean" ? "mean" : `${daily} hour`}${hours ? "" : " of the day"}`;
const meaning = (terms) =>
  [`${side(terms)} ${terms.threshold} ${terms.unit}`, terms.daily ? dayFigure(terms) : average(terms), terms.hours, terms.days > 1 && `${terms.days} days in a row`].filter(Boolean).join(", ");
const advice = (alert) => alert?.advice && element("p.advice", alert.advice);
const since = (time) => `since ${moment(seconds(time))}`;

/** All is clear only if the node says so, and what it said is fresh. */
export function showAnswer(city, stale) {
  if (!city.risk) return fill("answer", element("h2.unknown", city.unpublished ? "Nothing was published then" : "Alerts are not known yet"));
  const { byDistrict, blind, madeUp, clear, groups, watched } = city.risk, old = stale || city.alertsOverdue;
  const [first, ...rest] = [false, true].flatMap((exercise) => counts(byDistrict, exercise));
  const sure = clear && !old, calm = !sure ? "No alerts known" : watched ? "All clear" : "No rule watches this city";
  const near = [...byDistrict.values()].filter((lines) => lines[0].stage === "under" && lines.some(isNear)).length;
  const { partial = [], unknown = [] } = Object.groupBy(city.estimated(state.kind), (row) => row.status);
  const largest = city.outages.open.find(({ gateways }) => gateways.some(({ end }) => !end));
  const doubts = [
    near && `${plural(near, "district")} near a threshold`,
    partial.length && `${plural(partial.length, "district")} estimated, with ${partial.length > 1 ? "as little as " : ""}${percent(partial[0].observed)} heard`,
    unknown.length && `${plural(unknown.length, "district")} unknown`,
  ];
  fill(
    "answer",
    element(`h2.${first ? look(first) : sure ? "under" : "unknown"}`, first?.text ?? calm),
    rest.length && element("p", rest.map(({ text }) => text).join(" · ")),
    !first && sure && groups.length && element("p.quiet", "Every district is surely on the safe side of every threshold."),
    element("p.doubts", doubts.filter(Boolean).join(" · ")),
    largest && element("p", link("outage", largest.id, null, `${plural(city.outages.open.length, "outage")}: what to repair first`)),
    madeUp.size && element("p", tag("exercise"), ` The readings of ${plural(madeUp.size, "district")} are made up. They give no all-clear.`),
    old && element("p.problem", "This list is out of date. It is not an all-clear."),
    !old && blind.size && element("p.problem", `No fresh verdict for ${plural(blind.size, "district")}. This is not an all-clear.`),
  );
}

/** A district counts at its most pressing stage. It also counts for as long as it is dark, or has a notice. */
function counts(byDistrict, exercise) {
  const districts = [...byDistrict.values()].map((lines) => lines.filter((line) => Boolean(line.exercise) === exercise).map(({ stage }) => stage));
  return HEADLINES.flatMap(([stages, words]) => {
    const lasting = ["dark", "notice"].includes(stages[0]);
    const n = districts.filter((own) => (lasting ? own.includes(stages[0]) : stages.includes(own[0]))).length;
    return n ? { stage: stages[0], exercise, text: `${exercise ? "Exercise: " : ""}${plural(n, "district")} ${words}` } : [];
  });
}

export function showRisk(city) {
  if (!city.risk) return ["risk", "calm"].forEach((id) => fill(id));
  const { groups, dark, notices } = city.risk, ofKind = groups.filter(({ terms }) => terms.kind === state.kind);
  const closest = nearest(ofKind.flatMap(({ lines }) => lines)), lowest = ofKind.find(({ rule }) => rule === closest?.rule);
  // Short of a warning, how much is estimated says more than the rules that this leaves undecided.
  const estimated = city.estimated(state.kind).length > 0, above = byId(city.risk.lines.some(isSettled) ? "answer" : "outages");
  if (above.nextElementSibling !== byId("risk")) above.after(byId("risk"));
  const group = (each) => {
    const { rule, terms, lines } = each, settled = lines.filter(isSettled).length;
    const undecided = Math.min(lines.filter(isHazard).length - settled, estimated && each !== groups[0] ? 1 : UNDECIDED_SHOWN);
    const calm = Math.min(each === lowest && !estimated ? Infinity : lines.filter(isNear).length, NEAREST_SHOWN);
    const shown = Math.max(settled + undecided + calm, 1), scale = scaleOf(terms, lines);
    return [
      element("h3", rule, element("span.quiet", ` ${meaning(terms)}`)),
      advice(lines.find(({ alert }) => alert)?.alert),
      ...listed(`rule ${rule}`, lines, shown, (line) => lineLink(city, line, scale)),
    ];
  };
  const plain = (title, note, lines) =>
    lines.length && [
      element("h3", title, element("span.quiet", ` ${note}`)),
      ...listed(title, lines, OTHERS_SHOWN, (line) => lineLink(city, line)),
    ];
  const hazards = groups.filter(({ lines }) => isHazard(lines[0]));
  const first = groups.filter((each) => !hazards.includes(each) && (each.lines.some(isNear) || (each === lowest && !hazards.length)));
  fill(
    "risk",
    ...hazards.map(group),
    plain("dark", "a hazard may go unseen", dark),
    plain("suspect", "may be over, by its suspect sensors alone", notices),
    ...first.map(group),
  );
  fill("calm", ...groups.filter((each) => !hazards.includes(each) && !first.includes(each)).map(group));
}

function lineLink(city, line, scale) {
  const { district, stage, terms, known, alert } = line;
  const name = element("span", element("b", city.nameOf(district)), " ", ...(stage !== "under" ? tags(line) : []), known && (alert ?? known).lacking_data && [" ", tag("lacking data", "unknown")]);
  const value = known ? figures(line) : element("span.quiet", since(alert.opened));
  const made = link("district", district, (terms ?? alert.terms)?.kind, [name, value, known && gauge(line, scale)]);
  made.classList.add("line", ...look(line).split("."));
  if (state.choice?.scope === "district" && state.choice.id === district) made.ariaCurrent = "true";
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

/**
 * What each rule makes of one district: those that are not calm, and the nearest of the kind on show.
 * Gives {before, after} its value and chart. In the dark, those come first.
 */
export function judgements(city, district) {
  const lines = city.risk?.byDistrict.get(district) ?? [], own = nearest(lines.filter(({ terms }) => terms?.kind === state.kind));
  const dark = city.rows(state.kind).get(district)?.observed <= 0.5 || lines.some(({ stage }) => stage === "dark");
  const shown = lines.filter((line) => line.stage !== "under" || line === own), made = shown.map((line) => judgement(city, line));
  const split = dark ? 0 : shown.findIndex(({ stage }) => stage === "undecided");
  return split < 0 ? { before: made } : { before: made.slice(0, split), after: made.slice(split) };
}

/** A district's alerts and warnings, with their advice. */
export function hazards(city, district) {
  const lines = (city.risk?.byDistrict.get(district) ?? []).filter(isSettled);
  return lines.length > 0 && [element("h3", `In ${city.nameOf(district)}`), ...lines.map((line) => judgement(city, line))];
}

function judgement(city, line) {
  const { rule, stage, terms, known, alert } = line, head = element("span", element("b", rule), " ", ...tags(line));
  if (!known) {
    const when = element("span.quiet", since(alert.opened));
    return element("div.judged", element(`div.line.${look(line)}`, head, when), element("p.quiet", alert.summary));
  }
  const { lines } = city.risk.groups.find((group) => group.rule === rule), { kind } = terms;
  const about = {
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
  return element(
    "div.judged",
    element(`div.line.${look(line)}`, head, value, gauge(line, scaleOf(terms, lines))),
    advice(alert),
    facts(about),
    element("p.quiet", notes[stage] ?? alert?.summary),
  );
}

export function showRecent(city) {
  const shown = ({ now, terms }) => ({ over: side(terms), under: side({ below: !terms.below }) })[now] ?? now;
  const item = (record) => {
    const corrected = record.type === "correction";
    const what = corrected
      ? `corrected: ${clock(seconds(record.start))} to ${clock(seconds(record.end))} was ${shown(record)}`
      : `${record.type} ${record.state}, after ${duration(seconds(record.closed) - seconds(record.opened))}`;
    const name = link("district", record.district, record.terms?.kind, city.nameOf(record.district), seconds(record.furthest?.time ?? record.opened ?? record.end));
    const made = element("li", element("span.quiet", `${moment(seconds(record.issued ?? record.closed))} `), name, ` ${record.rule} ${what}`, record.simulated && [" ", tag("exercise")]);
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
