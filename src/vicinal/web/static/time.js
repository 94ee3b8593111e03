// The time control: the newest window, or any past one.

import { goTo, state } from "./address.js";
import { byId } from "./text.js";

/** As a datetime-local input takes it. */
const localText = (s) => new Date((s - 60 * new Date(s * 1000).getTimezoneOffset()) * 1000).toISOString().slice(0, 19);

export class TimeControl {
  #city;

  constructor(city) {
    this.#city = city;
    const step = (windows) => this.#choose((state.time ?? city.closeS ?? city.nowS) + windows * city.site.window_s);
    byId("earlier").addEventListener("click", () => step(-1));
    byId("later").addEventListener("click", () => step(1));
    byId("now").addEventListener("click", () => {
      byId("earlier").focus(); // The one that was pressed is about to be hidden.
      goTo(null);
    });
    byId("when").addEventListener("change", ({ target }) => this.#choose(Date.parse(target.value) / 1000));
  }

  /** A year that is only half typed is no choice, and the future is the present. */
  #choose(s) {
    if (s > 0) goTo(s < this.#city.nowS ? Math.floor(s) : null);
  }

  draw() {
    const shownS = state.time ?? this.#city.closeS, live = state.time === null, input = byId("when");
    if (shownS !== null && input !== document.activeElement) input.value = localText(shownS);
    document.body.classList.toggle("past", !live);
    byId("later").disabled = byId("now").hidden = byId("known").hidden = live;
  }
}
