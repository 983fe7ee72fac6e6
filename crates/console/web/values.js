// SQL values as the console holds them. Numbers keep their digits, because a JavaScript number
// would round a 64-bit id and couldn't tell 7 from 7.0.

export class Digits {
  /** @param {string} text */
  constructor(text) {
    this.text = text;
  }

  valueOf() {
    return Number(this.text);
  }
}

/** @typedef {null | boolean | string | Digits | {base64: string} | {real: string}} Value */

/** Matches each string and each number of some JSON. */
const LITERALS = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/**
 * Reads JSON in which every number inside an array becomes `Digits`. Not every browser gives a
 * number's text, so each is first replaced by its place in a list of those texts.
 * @param {string} json
 */
export function parseExactly(json) {
  /** @type {string[]} */
  const numbers = [];
  const place = (/** @type {string} */ text) =>
    text.startsWith('"') ? text : String(numbers.push(text) - 1);
  return JSON.parse(json.replace(LITERALS, place), function (_, value) {
    if (typeof value !== "number") return value;
    const [text, number] = [numbers[value], Number(numbers[value])];
    if (!Array.isArray(this)) return number;
    return Number.isFinite(number) ? new Digits(text) : real(number);
  });
}

/**
 * @param {number} number
 * @returns {Value}
 */
function real(number) {
  if (!Number.isFinite(number)) return { real: number > 0 ? "inf" : "-inf" };
  const digits = Object.is(number, -0) ? "-0" : String(number);
  return new Digits(/[.e]/.test(digits) ? digits : `${digits}.0`);
}

/**
 * What names a row to the history routes. Many rows may have a key with a NULL in it.
 * @type {(key: Value[], rowid: Value) => {key: string, rowid: string?}}
 */
export function rowParams(key, rowid) {
  const json = (/** @type {Value} */ v) => (v instanceof Digits ? v.text : JSON.stringify(v));
  return { key: `[${key.map(json).join(",")}]`, rowid: key.includes(null) ? toText(rowid) : null };
}

/**
 * @param {{type: string, value: any, base64: string}} cell
 * @returns {Value}
 */
export function fromHrana({ type, value, base64 }) {
  switch (type) {
    case "integer":
      return new Digits(value);
    case "float":
      return real(value);
    case "blob":
      return { base64: base64.padEnd(Math.ceil(base64.length / 4) * 4, "=") };
    default:
      return value ?? null;
  }
}

/** @param {Value} value */
export function kindOf(value) {
  if (value === null) return "null";
  if (value instanceof Digits) return /[.e]/i.test(value.text) ? "real" : "integer";
  if (typeof value === "object") return "base64" in value ? "blob" : "real";
  return typeof value === "string" ? "text" : "boolean";
}

/** @param {Value} value */
export function toText(value) {
  if (value === null) return "NULL";
  if (value instanceof Digits) return value.text;
  if (typeof value !== "object") return String(value);
  if ("real" in value) return value.real;
  const hex = (/** @type {string} */ byte) => byte.charCodeAt(0).toString(16).padStart(2, "0");
  return `x'${Array.from(atob(value.base64), hex).join("")}'`;
}
