// Colours. The ramp darkens steadily, and each status has its own shape, so nothing rests on hue alone.

export const RAMP = ["#b9dfb0", "#ecd06f", "#f0a04f", "#e06552", "#a93b6e", "#3b2160"];
export const INK = "#1c2530", ACCENT = "#1f4e79", ALARM = "#a8231a", CAUTION = "#a35400", EXERCISE = "#5b3fa3";
export const STATUS_COLOURS = { exact: "#7fa3bf", partial: "#e69f00", unknown: INK };
const RED = 0.6; // the share of the way along the ramp at which the first threshold is crossed
const SHADES = 4; // within a band, so that a calm day still shows where it is worse
const SHADED = 0.5; // how far toward the next band's colour those go

/** The colour at this share of the way along the ramp. */
function along(share) {
  const place = Math.min(share, 1) * (RAMP.length - 1), first = Math.min(Math.floor(place), RAMP.length - 2);
  const [from, to] = [first, first + 1].map((i) => [1, 3, 5].map((at) => parseInt(RAMP[i].slice(at, at + 2), 16)));
  return `rgb(${from.map((part, i) => Math.round(part + (to[i] - part) * (place - first)))})`;
}

/** A kind's fixed bands, so that a colour means the same on any day. The ends are open. */
export class Scale {
  /** Takes [start, words, over] for each band, rising. */
  constructor(bands) {
    const last = bands.length - 1, crossed = bands.findIndex(([, , over]) => over), red = crossed > 0 ? crossed : RED * last;
    const share = (place) => (place <= red ? (RED * place) / red : RED + ((1 - RED) * (place - red)) / Math.max(last - red, 2));
    this.bands = bands.map(([start, words], i) => ({
      start,
      words,
      end: bands[i + 1]?.[0] ?? Infinity,
      colours: Array.from({ length: SHADES }, (_, shade) => along(share(i + (SHADED * shade) / (SHADES - 1)))),
    }));
  }

  /** Results are float32, so one that equals a band's start may be stored a hair short of it. */
  band(value) {
    return this.bands.findLast(({ start }) => value >= start - 2e-7 * Math.abs(start)) ?? this.bands[0];
  }

  /** Undefined for NaN. */
  colour(value) {
    const { start, end, colours } = this.band(value);
    return colours[Math.max(0, Math.floor((SHADES * (value - start)) / (end - start)))];
  }
}
