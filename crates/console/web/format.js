// Times, in the zone that the user chose and always with its name, and quantities.

const ZONE = "tidewater.zone";

/** @type {string | undefined} */
let chosen;

/** A tab keeps the zone that its picker shows, whatever another tab picks for new ones. */
export const zone = {
  get: () =>
    (chosen ??= localStorage.getItem(ZONE) ?? Intl.DateTimeFormat().resolvedOptions().timeZone),
  set: (/** @type {string} */ name) => localStorage.setItem(ZONE, (chosen = name)),
};

/**
 * @param {string | number} time RFC 3339, or milliseconds.
 * @param {Intl.DateTimeFormatOptions} options
 */
function local(time, options) {
  return new Date(time).toLocaleString("en-GB", { timeZone: zone.get(), ...options });
}

/** @param {string | number} time Such as "Tue 5 Jan 2027". */
export function day(time) {
  const options = /** @type {const} */ ({ day: "numeric", month: "short", year: "numeric" });
  return `${local(time, { weekday: "short" })} ${local(time, options)}`;
}

/**
 * Such as "14:03:00 CET". An `exact` one has all of its second's fraction, so that no two moments
 * look the same, and typing it back in gives the same moment.
 * @param {string | number} time
 */
export function clock(time, exact = false) {
  const two = "2-digit";
  const text = local(time, { hour: two, minute: two, second: two, timeZoneName: "short" });
  const digits = exact && /\.(\d+)/.exec(String(time))?.[1].replace(/0+$/, "");
  return digits ? text.replace(" ", `.${digits.padEnd(digits.length > 3 ? 6 : 3, "0")} `) : text;
}

/** @param {string | number} time */
export function instant(time, exact = false) {
  return `${day(time)}, ${clock(time, exact)}`;
}

/** @param {number} ms Such as "5 minutes ago". */
export function ago(ms) {
  const seconds = Math.max(ms, 0) / 1000;
  const units = Object.entries({ day: 86_400, hour: 3600, minute: 60 });
  const [unit, length] = units.find(([, length]) => seconds >= length) ?? ["second", 1];
  return `${count(Math.floor(seconds / length), unit)} ago`;
}

/** @param {string} moment */
export function isSnapshot(moment) {
  return /^\d+$/.test(moment);
}

/** @param {string} moment */
export function isRecord(moment) {
  return /^r\d+/i.test(moment);
}

/** @param {string} moment */
export function isTime(moment) {
  return /^\d{4}-\d\d-\d\d[T ].*(Z|[+-]\d\d:\d\d)$/i.test(moment);
}

/**
 * @param {string} moment
 * @param {string} [time] That of its record, if it is one.
 */
export function describeMoment(moment, time) {
  if (isTime(moment)) return instant(moment, true);
  if (isSnapshot(moment)) return `snapshot ${moment}`;
  if (!isRecord(moment)) return moment;
  const [record] = moment.split("-");
  return time ? `${instant(time, true)} (${record})` : record;
}

/** @param {number} n */
export function number(n) {
  if (n > 0 && n < 0.1) return "<0.1";
  return n.toLocaleString("en-GB", { maximumFractionDigits: n < 10 ? 1 : 0 });
}

/**
 * @param {number} n
 * @param {string} noun
 */
export function count(n, noun) {
  return `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
}

/** @param {number} n */
export function bytes(n) {
  const power = Math.floor(Math.log2(Math.max(n, 1)) / 10);
  return `${number(n / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}
