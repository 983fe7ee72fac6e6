// Times, in the zone that the user chose and always with its name, and quantities.

const ZONE = "tidewater.zone";

export const zone = {
  get: () => localStorage.getItem(ZONE) ?? Intl.DateTimeFormat().resolvedOptions().timeZone,
  set: (/** @type {string} */ name) => localStorage.setItem(ZONE, name),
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

/** @param {string | number} time Such as "14:03:00 CET". */
export function clock(time, withMilliseconds = false) {
  return local(time, {
    hour: "2-digit",
    minute: "2-digit",
    second: "2-digit",
    fractionalSecondDigits: withMilliseconds ? 3 : undefined,
    timeZoneName: "short",
  });
}

/** @param {string | number} time */
export function instant(time, withMilliseconds = false) {
  return `${day(time)}, ${clock(time, withMilliseconds)}`;
}

/** @param {string} moment */
export function isSnapshot(moment) {
  return /^\d+$/.test(moment);
}

/** @param {string} moment */
export function describeMoment(moment) {
  return isSnapshot(moment) ? `snapshot ${moment}` : instant(moment);
}

/** @param {number} n */
export function number(n) {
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
