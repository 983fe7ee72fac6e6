// Carries values between SQLite and the protocol without changing their type or a single bit.
//
// Some libraries round large integers, mix up 1 and 1.0, or cut text at a NUL. So a synced value
// crosses a driver only as NULL, as a number if it is REAL, or as a string whose first letter says
// what the rest is: `i` decimal digits, `t` plain text, `x` text in hex, `b` a blob in hex, or `z`
// for negative zero. A very large REAL crosses as its digits.

import type { Value } from "./driver.js";
import type { Cell } from "./protocol.js";

/** SQL that reads the value of `x` for `fromDriver`. */
export function readSql(x: string): string {
  return `CASE typeof(${x}) WHEN 'integer' THEN 'i' || ${x} WHEN 'text' THEN 'x' || hex(${x})
    WHEN 'blob' THEN 'b' || hex(${x}) ELSE ${x} END`;
}

/** SQL for the value that `toDriver` has put in `x`. */
export function valueSql(x: string): string {
  const rest = `substr(${x}, 2)`;
  return `CASE substr(${x}, 1, 1) WHEN 't' THEN ${rest} WHEN 'i' THEN CAST(${rest} AS INTEGER)
    WHEN 'b' THEN unhex(${rest}) WHEN 'x' THEN CAST(unhex(${rest}) AS TEXT) WHEN 'z' THEN -0.0
    ELSE CAST(${x} AS REAL) END`;
}

export function toDriver(cell: Cell): Value {
  if (cell === null) return null;
  if (typeof cell === "number") return `i${cell}`;
  if (typeof cell === "string") return cell.includes("\0") ? `x${utf8Hex(cell)}` : `t${cell}`;
  if ("int" in cell) return `i${cell.int}`;
  if ("real" in cell) return realToDriver(Number(cell.real));
  return "blob" in cell ? `b${toHex(bytesOf(cell.blob))}` : `x${toHex(bytesOf(cell.text))}`;
}

function realToDriver(value: number): Value {
  if (Object.is(value, -0)) return "z";
  // On Android, expo-sqlite would clamp it to a 64-bit integer.
  return Number.isFinite(value) && Math.abs(value) >= 2 ** 63 ? value.toExponential(18) : value;
}

export function fromDriver(value: Value): Cell {
  if (value === null) return null;
  if (typeof value !== "string") return realCell(Number(value));
  const rest = value.slice(1);
  if (value[0] === "i") return integerCell(BigInt(rest));
  return value[0] === "b" ? blobCell(fromHex(rest)) : textCell(fromHex(rest));
}

/** The value as an app sees it. Text that isn't UTF-8 is given as its bytes. */
export function toValue(cell: Cell): Value {
  if (cell === null || typeof cell !== "object") return cell;
  if ("int" in cell) return BigInt(cell.int);
  if ("real" in cell) return Number(cell.real);
  return bytesOf("blob" in cell ? cell.blob : cell.text);
}

export function isSame(a: Cell | Cell[], b: Cell | Cell[]): boolean {
  return JSON.stringify(a) === JSON.stringify(b);
}

export function integerCell(value: bigint): Cell {
  return Number.isSafeInteger(Number(value)) ? Number(value) : { int: String(value) };
}

export function realCell(value: number): Cell {
  return { real: Object.is(value, -0) ? "-0" : String(value) };
}

export function blobCell(bytes: Uint8Array): Cell {
  return { blob: btoa(latin1(bytes)) };
}

/** React Native may lack `TextDecoder`, so this decodes UTF-8 as a URL's. */
export function textCell(bytes: Uint8Array): Cell {
  const raw = latin1(bytes);
  try {
    return decodeURIComponent(raw.replace(/[%\x80-\xff]/g, (it) => `%${HEX[it.charCodeAt(0)]}`));
  } catch {
    return { text: btoa(raw) };
  }
}

export function fromHex(hex: string): Uint8Array {
  const digit = (at: number) => (hex.charCodeAt(at) & 15) + (hex.charCodeAt(at) >> 6) * 9;
  return new Uint8Array(hex.length / 2).map((_, n) => digit(2 * n) * 16 + digit(2 * n + 1));
}

const HEX = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));
const DIGITS = Array.from("0123456789abcdef", (digit) => digit.charCodeAt(0));

function toHex(bytes: Uint8Array): string {
  const digits = new Uint8Array(2 * bytes.length);
  return latin1(digits.map((_, n) => DIGITS[n & 1 ? bytes[n >> 1] & 15 : bytes[n >> 1] >> 4]));
}

function utf8Hex(text: string): string {
  const hexOf = (it: string) => (it.length > 1 ? it.slice(1) : HEX[it.charCodeAt(0)]);
  return encodeURIComponent(text).replace(/%..|./g, hexOf);
}

function bytesOf(base64: string): Uint8Array {
  const raw = atob(base64);
  return new Uint8Array(raw.length).map((_, n) => raw.charCodeAt(n));
}

function latin1(bytes: Uint8Array): string {
  let text = "";
  for (let at = 0; at < bytes.length; at += 8192) {
    text += Reflect.apply(String.fromCharCode, null, bytes.subarray(at, at + 8192));
  }
  return text;
}
