// Reads SQLite's record format, in which Turso's client logs a row.

import { blobCell, integerCell, realCell, textCell } from "../cells.js";
import type { Cell } from "../protocol.js";

/** The bytes of a value, by its serial type. Those from 12 on are blobs and texts. */
const SIZES = [0, 1, 2, 3, 4, 6, 8, 8, 0, 0];

export function readRecord(bytes: Uint8Array): Cell[] {
  let at = 0;
  const varint = () => {
    let value = 0;
    do value = value * 128 + (bytes[at] & 127);
    while (bytes[at++] & 128);
    return value;
  };
  const types = [];
  for (const end = varint(); at < end;) types.push(varint());
  return types.map((type) => {
    const size = type >= 12 ? Math.floor((type - 12) / 2) : SIZES[type];
    const value = bytes.subarray(at, (at += size));
    if (type === 0) return null;
    if (type === 7) return realCell(new DataView(value.buffer, value.byteOffset).getFloat64(0));
    if (type === 8 || type === 9) return type - 8;
    if (type >= 12) return type % 2 ? textCell(value) : blobCell(value);
    const unsigned = value.reduce((sum, byte) => sum * 256n + BigInt(byte), 0n);
    return integerCell(BigInt.asIntN(8 * size, unsigned));
  });
}
