// What the two drivers for React Native have in common. Neither library has a type for large integers.

import { type Value, narrow } from "../driver.js";
import { SyncError } from "../errors.js";

export type NativeValue = Exclude<Value, bigint>;

export function toNative(param: Value): NativeValue {
  const value = narrow(param);
  const isHuge = typeof value === "number" && Number.isFinite(value) && Math.abs(value) >= 2 ** 63;
  if (typeof value !== "bigint" && !isHuge) return value;
  const advice = "pass it as a string, and convert that with CAST";
  throw new SyncError("BAD_REQUEST", `this library could change the number ${value}: ${advice}`);
}

export function fromNative(rows: unknown[]): Value[][] {
  const convert = (it: unknown) => (it instanceof ArrayBuffer ? new Uint8Array(it) : (it as Value));
  return (rows as unknown[][]).map((row) => row.map(convert));
}
