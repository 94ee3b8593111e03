// Joins the alerts to the verdicts, and ranks them by risk.

const SEVERITIES = ["minor", "moderate", "severe", "extreme"];
/** Each stage that a rule can be at in a district, from the least to the most pressing. */
const STAGES = ["under", "notice", "undecided", "dark", "warning", "pending", "clearing", "alert"];
const NEAR = 0.1; // of the threshold

export const rank = (line) => STAGES.indexOf(line.stage);
export const isHazard = (line) => rank(line) >= STAGES.indexOf("undecided") && line.stage !== "dark";
export const isSettled = (line) => rank(line) > STAGES.indexOf("dark");
/** The style classes of a line, joined by dots. */
export const look = ({ stage, exercise }) => (exercise && stage !== "under" ? `${stage}.exercise` : stage);

/** A rule at a place is named RULE@PLACE. Gives {rule, place}, where the place may be undefined. */
export function ruleAndPlace(name) {
  const [, rule, place] = /^([^@]*)(?:@(.*))?$/s.exec(name);
  return { rule, place };
}

/** A verdict is `doubted` if the node does not count it as safe, even if it is `under`. */
function stageOf(verdict, alert, doubted) {
  if (alert?.type === "alert") return alert.clearing ? "clearing" : "alert";
  if (verdict.told === "alert") return "alert";
  if (verdict.verdict === "over") return "pending";
  if (alert || verdict.told === "warning") return "warning";
  return doubted ? "undecided" : verdict.verdict;
}

/** How far past the threshold its bound reaches. Negative if it stops short. */
export const reach = ({ terms, known }) => (known.mean === null ? 0 : terms.below ? terms.threshold - known.lo : known.hi - terms.threshold);

/** Whether it is safe, but not by much. */
export const isNear = (line) => line.stage === "under" && line.known.mean !== null && -reach(line) <= NEAR * Math.abs(line.terms.threshold);

/** Of lines that are safe, the one that comes closest to its threshold. */
export const nearest = (lines) => lines.filter(({ stage }) => stage === "under").sort((a, b) => reach(b) - reach(a))[0];

const chance = ({ known }) => Math.round(20 * (known.probability ?? 0));
/** Anything real comes before an exercise. */
export const urgency = (line) => rank(line) + (line.stage !== "under" && !line.exercise ? STAGES.length : 0);
const byRisk = (a, b) => urgency(b) - urgency(a) || chance(b) - chance(a) || reach(b) - reach(a);

/**
 * From the answers of /v1/alerts and /v1/alerts/verdicts. A line is {rule, place, district, stage, exercise, terms, known, alert, old},
 * and a group is {rule, terms, lines}. Both are sorted with the most pressing first. A line is `old` if it
 * stands as it was judged at the time, beside values that have late data.
 */
export function assess(alerts, { rules, verdicts }, trial, revised = false) {
  const key = ({ rule, district }) => JSON.stringify([rule, district]), lines = new Map();
  const blind = new Set([...alerts.stale, ...alerts.unavailable]);
  const add = (alert, known, terms) => {
    const { rule, district, simulated: exercise } = alert ?? known;
    // Made-up readings are never clear, unless the whole site is a trial, so theirs go by the verdict alone.
    const doubted = (!known.clear && (trial || !known.simulated)) || known.lacking_data || blind.has(district);
    const old = revised && Boolean(terms.daily);
    lines.set(key({ rule, district }), { ...ruleAndPlace(rule), district, stage: stageOf(known, alert, doubted), exercise, terms, known, alert, old });
  };
  for (const verdict of verdicts.filter((each) => each.verdict !== "off")) add(null, verdict, rules[verdict.rule]);
  for (const alert of [...alerts.warnings, ...alerts.open]) {
    if (alert.terms) add(alert, alert.latest ?? alert.steps.at(-1), alert.terms);
  }
  const groups = [...Map.groupBy([...lines.values()].sort(byRisk), (line) => line.rule)]
    .map(([rule, own]) => ({ rule, terms: own[0].terms, lines: own }));
  const weight = ({ lines: [first], terms }) => 10 * urgency(first) + (isSettled(first) ? 1 : -1) * SEVERITIES.indexOf(terms.severity);
  const plain = (stage) => (alert) => ({ rule: alert.rule, district: alert.district, stage, exercise: alert.simulated, alert, old: revised });
  const dark = alerts.open.filter((alert) => !alert.terms).map(plain("dark")), notices = alerts.notices.map(plain("notice"));
  groups.sort((a, b) => weight(b) - weight(a));
  const all = [...groups.flatMap((group) => group.lines), ...dark, ...notices].sort((a, b) => urgency(b) - urgency(a));
  return {
    groups,
    dark,
    notices,
    lines: all,
    byDistrict: Map.groupBy(all.filter(({ place }) => !place), (line) => line.district),
    byPlace: Map.groupBy(all.filter(({ place }) => place), (line) => line.place),
    blind,
    madeUp: new Set(trial ? [] : verdicts.filter(({ simulated }) => simulated).map(({ district }) => district)),
    clear: alerts.clear,
    watched: verdicts.length > 0,
  };
}

/**
 * The same for a past time, from its verdicts and what was open. Each verdict has the level that receivers had been `told`.
 * If `revised`, one that late data has changed is replaced, and says what it `was`. One that is overturned has no level, unless it is now over.
 */
export function assessPast(answer, revised, trial) {
  const verdicts = answer.verdicts.map(({ corrected, ...each }) => {
    if (!corrected || each.verdict === "off") return { ...each, told: each.level };
    return { ...corrected, simulated: each.simulated, was: each.verdict, told: [each.verdict, "over"].includes(corrected.verdict) ? each.level : "none" };
  });
  const { notices = [], others = [] } = Object.groupBy(answer.open ?? [], ({ type }) => (type === "notice" ? "notices" : "others"));
  const open = others.filter(({ terms }) => !terms || !revised);
  const doubts = [answer.stale, answer.unavailable, open, notices].flat();
  const clear = !doubts.length && verdicts.every((each) => each.clear && (each.told ?? "none") === "none");
  return assess({ ...answer, open, warnings: [], notices, clear }, { rules: answer.rules, verdicts }, trial, revised);
}
