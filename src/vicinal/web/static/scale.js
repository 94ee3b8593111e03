// Colours. The ramp darkens steadily, and each status has its own shape, so nothing rests on hue alone.

export const RAMP = ["#b9dfb0", "#ecd06f", "#f0a04f", "#e06552", "#a93b6e", "#3b2160"];
export const INK = "#1c2530", ACCENT = "#1f4e79", ALARM = "#a8231a", CAUTION = "#a35400", EXERCISE = "#5b3fa3";
export const STATUS_COLOURS = { exact: "#7fa3bf", partial: "#e69f00", unknown: INK };
export const DOUBT = "#a7adb5"; // an estimate that looks mild, but whose bound reaches far worse
const LOW_HAZARD = "#4a74b4";
const ORANGE = 0.4; // the share of the way along the ramp from which a colour no longer reassures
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
  /** Takes [start, words, over, under, mildest] for each band, rising. */
  constructor(bands) {
    const last = bands.length - 1, crossed = bands.findIndex(([, , over]) => over), red = crossed > 0 ? crossed : RED * last;
    const share = (place) => (place <= red ? (RED * place) / red : RED + ((1 - RED) * (place - red)) / Math.max(last - red, 2));
    this.bands = bands.map(([start, words, over, under], i) => ({
      start,
      words,
      place: i,
      under,
      hazard: over || under,
      alarming: over || under || share(i) >= ORANGE - 1e-9,
      end: bands[i + 1]?.[0] ?? Infinity,
      colours: Array.from({ length: SHADES }, (_, shade) => (under ? LOW_HAZARD : along(share(i + (SHADED * shade) / (SHADES - 1))))),
    }));
    this.mildest = bands.findIndex(([, , , , mildest]) => mildest);
  }

  /** Results are float32, so one that equals a band's start may be stored a hair short of it. */
  band(value) {
    return this.bands.findLast(({ start }) => value >= start - 2e-7 * Math.abs(start)) ?? this.bands[0];
  }

  /** The words for a result. It has those of its mean only if its bound reaches nothing worse. */
  words({ mean, lo, hi }) {
    const [own, low, high] = [mean, lo, hi].map((value) => this.band(value));
    const ends = [low.place < this.mildest && low.words, high.place > this.mildest && high.words].filter(Boolean);
    const worst = [...new Set(ends)], others = worst.filter((words) => words !== own.words && words !== this.bands[this.mildest].words);
    if (!others.length) return own.words;
    const grave = own.hazard || (own.alarming && own.place > this.mildest + 1);
    return worst.length > 1 ? worst.join(" to ") : `${grave ? `${own.words}, ` : ""}may be ${worst[0]}`;
  }

  /** The colour of a result, or undefined if it is unknown. A mild colour needs the whole bound behind it. */
  colour({ mean, lo = mean, hi = mean }) {
    if (!Number.isFinite(mean)) return undefined;
    const [own, low, high] = [mean, lo, hi].map((value) => this.band(value));
    if (low.under && !own.hazard) return DOUBT;
    if (high !== own && !own.alarming) return high.hazard || high.place > own.place + 1 ? DOUBT : high.colours[0];
    return own.colours[Math.max(0, Math.floor((SHADES * (mean - own.start)) / (own.end - own.start)))];
  }
}
