// What the sensor list states about the chosen sensor: its role, and how it reads.

import { amount, element, exactDuration, moment, seconds, statusOf } from "./text.js";

const LOOK_BACK_S = 6 * 3600;

const givesMeans = (listed) => Boolean(listed?.reading_type?.startsWith("mean"));
export const givesLongMeans = (listed, windowS) => givesMeans(listed) && listed.reading_period_s > windowS;

/** The newest hour up to this result that the sensor has measured, if there is one. */
export async function lastHour(nodes, { id, kind, window_end }) {
  const to = seconds(window_end);
  const { results } = await nodes.get("/map/sensors/history", { id, kind, stat: "avg", step: "hour", from: to - LOOK_BACK_S, to });
  return results.findLast((hour) => hour.observed > 0 && hour.mean !== null);
}

export function traits(found, windowS) {
  const { listed, lastHour: hour } = found ?? {}, period = listed?.reading_period_s && exactDuration(listed.reading_period_s);
  const sentences = [
    listed?.role === "evidence" && "It is evidence, and so is in no district's mean.",
    period && (givesMeans(listed) ? `It gives means over ${period}.` : `It reads every ${period}.`),
    givesLongMeans(listed, windowS) && "Its hours are measured, and its windows estimated.",
  ].filter(Boolean);
  return [
    hour && element("p", `The hour to ${moment(seconds(hour.window_end))}: ${amount(hour.mean, hour.kind)} (${statusOf(hour)}).`),
    sentences.length && element("p.quiet", sentences.join(" ")),
  ];
}
