// The panel of a chosen gateway.

import { state } from "./address.js";
import { STATUS, SUSPECT } from "./city.js";
import { LINKS } from "./outages.js";
import { chips, count, duration, element, facts, fill, kindName, link, moment, plural, seconds, tag } from "./text.js";

const SENSORS_SHOWN = 24;
const GROUPS = ["exact", "estimated", "unknown"]; // by a sensor's status

/** `statuses` are the nodes' answers to /v1/status. Each knows only its own cells, and the gateways that call it. */
export function showGateway(city, id, { statuses, unanswered, labels }) {
  const about = (list) => statuses.flatMap((status) => status[list] ?? []).filter((each) => each.gateway === id);
  const isOut = (each) => each.id === id && !each.end, outage = city.outages.open.find(({ gateways }) => gateways.some(isOut));
  // Late reports take a gateway out of a past window's list, but it was silent all the same.
  const silent = city.silentGateways.includes(id) || (state.time !== null && Boolean(outage)), repair = silent && outage?.gateways.find(isOut);
  const sinceS = repair ? seconds(repair.start) : Math.min(...about("silent_gateways").map(({ since }) => seconds(since)));
  const [told] = about("gateways").sort((a, b) => b.heard_s - a.heard_s);
  const backlog = told?.backlog ? `A backlog of ${plural(told.backlog, "report")}, as of ${moment(told.heard_s)}.` : "No backlog is known.";
  const troubles = told ? [...told.notices, ...told.dropped] : [], past = silent || city.overdue(told?.heard_s);
  fill(
    "reading",
    element("h2", id, " ", silent ? tag("silent", "dark") : city.knowsOf(id) ? tag("reporting") : tag("not known", "unknown")),
    element("div.quiet", "Gateway"),
    silent && sinceS < Infinity && element("p", `Silent since ${moment(sinceS)}, for ${duration(city.closeS - sinceS)}.`),
    repair && element("p", tag(LINKS[repair.link].words, repair.link), ` ${LINKS[repair.link].advice}`),
    repair && element("p", link("outage", outage.id, null, repair.rank ? `Number ${repair.rank} in its outage's order of repair` : "Its outage")),
    facts(labels),
    statuses.length && element("p", backlog),
    unanswered && element("p.problem", "No node has told of its backlog yet. Trying again."),
    troubles.length && past && element("p", `When it was last heard, at ${moment(told.heard_s)}, it said this, which may no longer hold:`),
    troubles.map((trouble) => element(past ? "p.quiet" : "p.problem", trouble)),
  );
  const sensors = city.sensorsWith("gateway", id), groupOf = ({ flags }) => (flags & SUSPECT ? "suspect" : GROUPS[flags & STATUS]);
  const groups = Map.groupBy(sensors, groupOf);
  fill(
    "evidence",
    ...["suspect", ...GROUPS.toReversed()].filter((name) => groups.has(name)).map((name) => [
      element("h3", `${count(groups.get(name).length)} ${name}`),
      chips(`${name} sensors`, groups.get(name), SENSORS_SHOWN, (sensor) => {
        const made = link("sensor", sensor.id, sensor.kind);
        made.append(element("span.quiet", ` ${kindName(sensor.kind)}`));
        return made;
      }),
    ]),
  );
}
