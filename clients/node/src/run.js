// Statements that run in a session of their own, as the direct protocol and as Hrana have them.

import { Writer } from "./bytes.js";
import { isSelect } from "./kind.js";

/** @typedef {null | string | number | bigint | Uint8Array} Value */
/**
 * @typedef {object} Statement
 * @property {string} sql
 * @property {Value[]} args
 * @property {[string, Value][]} namedArgs
 * @property {Buffer} encodedArgs
 */

export const [NULL, INTEGER, REAL, TEXT, BLOB] = [0, 1, 2, 3, 4];
/** By the protocol's modes. In the first, one statement runs alone. */
const BEGINS = ["", "BEGIN IMMEDIATE", "BEGIN TRANSACTION READONLY", "BEGIN DEFERRED"];
const MODES = ["write", "read", "deferred"];
/** A larger request gains nothing from the protocol. */
const LARGEST_BYTES = 96 << 10;
const LARGEST_COUNT = 0xffff;

export class Run {
  /**
   * Nothing unless all is plain, so that `@libsql/client` converts or refuses the rest in its own way.
   * @param {unknown} given Statements, in the forms that it takes.
   * @param {string} [mode] Of a batch.
   */
  static of(given, mode) {
    const number = mode === undefined ? 0 : MODES.indexOf(mode) + 1 || undefined;
    if (number === undefined || !Array.isArray(given) || given.length === 0) return undefined;
    const [statements, out] = [/** @type {Statement[]} */ ([]), new Writer()];
    let bytes = 0;
    for (const one of given) {
      const statement = encode(one, out);
      bytes += statement ? Buffer.byteLength(statement.sql) + statement.encodedArgs.length + 16 : 0;
      if (!statement || bytes > LARGEST_BYTES) return undefined;
      statements.push(statement);
    }
    return new Run(number, statements, bytes);
  }

  /**
   * @param {number} mode
   * @param {Statement[]} statements
   * @param {number} bytes At most what it adds to a connection's frames.
   */
  constructor(mode, statements, bytes) {
    this.mode = mode;
    this.statements = statements;
    this.bytes = bytes;
  }

  get isLoneSelect() {
    return this.mode === 0 && isSelect(this.statements[0].sql);
  }

  /** The same request, for an edge or a proxy that lacks the direct protocol. */
  toPipeline() {
    const stmts = this.statements.map(({ sql, args, namedArgs }) => ({
      sql,
      args: args.map(toHrana),
      named_args: namedArgs.map(([name, value]) => ({ name, value: toHrana(value) })),
      want_rows: true,
    }));
    const bare = (/** @type {string} */ sql) => ({ sql, want_rows: false });
    const steps = [bare(BEGINS[this.mode]), ...stmts, bare("COMMIT")].map((stmt, place) => ({
      stmt,
      condition: place === 0 ? undefined : { type: "ok", step: place - 1 },
    }));
    const committed = { type: "ok", step: steps.length - 1 };
    const rollback = { stmt: bare("ROLLBACK"), condition: { type: "not", cond: committed } };
    const request =
      this.mode === 0
        ? { type: "execute", stmt: stmts[0] }
        : { type: "batch", batch: { steps: [...steps, rollback] } };
    return JSON.stringify({ requests: [request, { type: "close" }] });
  }
}

/**
 * @param {any} given
 * @param {Writer} out
 * @returns {Statement | undefined}
 */
function encode(given, out) {
  const [sql, all] =
    typeof given === "string" ? [given] : Array.isArray(given) ? given : [given?.sql, given?.args];
  if (typeof sql !== "string" || !sql.isWellFormed()) return undefined;
  const args = Array.isArray(all) ? Array.from(all, plain) : [];
  const named = Object.entries(Array.isArray(all) ? {} : (all ?? {}));
  const namedArgs = named.map(([name, it]) => [name, name.length < 1000 ? plain(it) : undefined]);
  const isOdd = (/** @type {any[]} */ [name, value]) => !name.isWellFormed() || value === undefined;
  if (args.includes(undefined) || namedArgs.some(isOdd)) return undefined;
  if (args.length + namedArgs.length > LARGEST_COUNT) return undefined;

  const statement = /** @type {Statement} */ ({ sql, args, namedArgs });
  const start = out.length;
  out.uint(2, args.length);
  for (const value of statement.args) put(out, value);
  out.uint(2, namedArgs.length);
  for (const [name, value] of statement.namedArgs) {
    out.text(2, name);
    put(out, value);
  }
  statement.encodedArgs = out.written.subarray(start);
  return statement;
}

/**
 * The value that `@libsql/client` would send. A blob is copied, since its request may be sent again.
 * @param {unknown} value
 * @returns {Value | undefined}
 */
function plain(value) {
  if (value instanceof Date) value = value.valueOf();
  if (value instanceof ArrayBuffer) value = new Uint8Array(value);
  if (value instanceof Uint8Array)
    return value.length > LARGEST_BYTES ? undefined : new Uint8Array(value);
  if (typeof value === "string")
    return value.length <= LARGEST_BYTES && value.isWellFormed() ? value : undefined;
  // JSON has no negative zero.
  if (typeof value === "number") return Number.isFinite(value) ? value + 0 : undefined;
  if (typeof value === "bigint") return BigInt.asIntN(64, value) === value ? value : undefined;
  if (typeof value === "boolean") return BigInt(value);
  return value === null ? null : undefined;
}

/**
 * @param {Writer} out
 * @param {Value} value
 */
function put(out, value) {
  if (value === null) {
    out.uint(1, NULL);
  } else if (typeof value === "bigint") {
    out.uint(1, INTEGER);
    out.varint((value << 1n) ^ (value >> 63n));
  } else if (typeof value === "number") {
    out.uint(1, REAL);
    out.real(value);
  } else {
    out.uint(1, typeof value === "string" ? TEXT : BLOB);
    out.varint(BigInt(Buffer.byteLength(value)));
    out.bytes(value);
  }
}

/** @param {Value} value */
function toHrana(value) {
  if (value === null) return { type: "null" };
  if (typeof value === "bigint") return { type: "integer", value: String(value) };
  if (typeof value === "number") return { type: "float", value };
  if (typeof value === "string") return { type: "text", value };
  return { type: "blob", base64: Buffer.from(value).toString("base64") };
}
