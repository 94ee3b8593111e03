// Links to the desk's forms, if map.toml says where the desk is.

import { element } from "./text.js";

/** `pages` gives the label of each page of the desk, and `fields` what its form starts with. */
export function deskLinks(city, pages, fields) {
  const base = city.site?.desk_url;
  const to = ([page, label], at) => [at > 0 && " · ", Object.assign(element("a", label), { href: new URL(`/${page}?${new URLSearchParams(fields)}`, base) })];
  return base && element("p.desk", Object.entries(pages).flatMap(to));
}
