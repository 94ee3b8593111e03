// Colours. The ramp darkens steadily, and each status has its own shape, so nothing rests on hue alone.

export const RAMP = ["#f4d98c", "#f5b96e", "#f0975c", "#e3725a", "#c95267", "#a13c74", "#712f75", "#3b2160"];
export const INK = "#1c2530", ACCENT = "#1f4e79", ALARM = "#a8231a", CAUTION = "#a35400", EXERCISE = "#5b3fa3";
export const STATUS_COLOURS = { exact: "#7fa3bf", partial: "#e69f00", unknown: INK };
const STEPS = [0.05, 0.1, 0.2, 0.25, 0.5, 1, 2, 2.5, 5, 10, 20, 25, 50, 100, 200, 500, 1000, 2000];

/** Equal, round steps. The ends are open. */
export class Scale {
  #first = 0;
  #step = 0;

  /** Moves only when the values have left it or shrunk within it, so that colours keep their meaning. */
  fit(values) {
    const sorted = Float32Array.from(values).filter(Number.isFinite).sort();
    if (!sorted.length) return;
    const [low, high] = [0.02, 0.98].map((share) => sorted[Math.round(share * (sorted.length - 1))]);
    const step = STEPS.find((size) => size * RAMP.length >= high - low) ?? STEPS.at(-1);
    const inside = this.#place(low) >= -1 && this.#place(high) <= RAMP.length;
    if (this.#step && inside && step > this.#step / 2.2) return;
    this.#step = step;
    this.#first = Math.round((low + high) / 2 / step - RAMP.length / 2) * step;
    if (low >= 0) this.#first = Math.max(this.#first, 0);
  }

  #place(value) {
    return Math.floor((value - this.#first) / this.#step);
  }

  colour(value) {
    return RAMP[Math.max(0, Math.min(RAMP.length - 1, this.#place(value)))];
  }

  /** Where each colour begins. The first has no lower end. */
  get labels() {
    return RAMP.map((_, i) => (i && this.#step ? String(+(this.#first + i * this.#step).toFixed(2)) : ""));
  }
}
