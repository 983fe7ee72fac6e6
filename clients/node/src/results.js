// Reads the reply to a `Run` as the result sets and errors of `@libsql/client`.

import { LibsqlBatchError, LibsqlError } from "@libsql/client/http";
import { Reader } from "./bytes.js";
import { BLOB, INTEGER, NULL, REAL, TEXT } from "./run.js";

/** @import { IntMode, Row, Value } from "@libsql/client" */
/** @import { Columns, Reply } from "./message.js" */
/** @import { Run } from "./run.js" */

/**
 * @param {Reply} reply
 * @param {Run} run
 * @param {IntMode} intMode
 */
export function resultsOf({ status, body, columns }, run, intMode) {
  if (columns) {
    const reader = new Reader(body);
    return run.statements.map(() => readResult(reader, columns, intMode));
  }
  const json = parse(body);
  if (status === 200 && json?.results) return fromPipeline(json.results[0], run, intMode);
  if (json?.message) throw failure(json, run.mode === 0 ? undefined : json.statement);
  const text = body.toString().trim();
  throw new LibsqlError(
    `Server returned HTTP status ${status}${text && `: ${text}`}`,
    "SERVER_ERROR",
  );
}

class ResultSet {
  /**
   * @param {Columns} columns
   * @param {Value[]} values Row after row.
   * @param {number} rowsAffected
   * @param {bigint | undefined} lastInsertRowid
   */
  constructor(columns, values, rowsAffected, lastInsertRowid) {
    this.columns = columns.map((column) => column.name ?? "");
    this.columnTypes = columns.map((column) => column.decltype ?? "");
    /** @type {Row[]} */
    this.rows = [];
    for (let at = 0; at < values.length; at += columns.length)
      this.rows.push(row(this.columns, values, at));
    this.rowsAffected = rowsAffected;
    this.lastInsertRowid = lastInsertRowid;
  }

  toJSON() {
    /** @param {Value} value */
    const cell = (value) => {
      if (value instanceof ArrayBuffer) return Buffer.from(value).toString("base64");
      return typeof value === "bigint" ? String(value) : value;
    };
    const rows = this.rows.map((row) => Array.from(row, cell));
    return { ...this, rows, lastInsertRowid: this.lastInsertRowid?.toString() ?? null };
  }
}

/**
 * Its values are there by place and by name, and only the names are listed.
 * @param {string[]} names
 * @param {Value[]} values
 * @param {number} start
 */
function row(names, values, start) {
  const row = Object.defineProperty({}, "length", { value: names.length });
  names.forEach((name, place) => {
    const value = values[start + place];
    Object.defineProperty(row, place, { value });
    if (Object.hasOwn(row, name)) return;
    Object.defineProperty(row, name, {
      value,
      enumerable: true,
      configurable: true,
      writable: true,
    });
  });
  return /** @type {Row} */ (row);
}

/**
 * @param {Reader} reader
 * @param {Columns[]} slots
 * @param {IntMode} intMode
 */
function readResult(reader, slots, intMode) {
  const slot = reader.uint(2);
  const columns = slot ? slots[slot] : JSON.parse(reader.text(reader.uint(4)));
  const affected = reader.uint(4) + reader.uint(4) * 2 ** 32;
  const rowid = /** @type {bigint | null} */ (readValue(reader, "bigint"));
  const [encoded, values] = [new Reader(reader.bytes(reader.uint(4))), /** @type {Value[]} */ ([])];
  while (encoded.left) values.push(readValue(encoded, intMode));
  return new ResultSet(columns, values, affected, rowid ?? undefined);
}

/**
 * @param {Reader} reader
 * @param {IntMode} intMode
 */
function readValue(reader, intMode) {
  const tag = reader.uint(1);
  if (tag === NULL) return null;
  if (tag === REAL) return reader.real();
  const n = reader.varint();
  if (tag === TEXT) return reader.text(Number(n));
  if (tag === BLOB) return new Uint8Array(reader.bytes(Number(n))).buffer;
  if (tag !== INTEGER) throw new RangeError(`a value has the unknown tag ${tag}`);
  if (typeof n === "bigint") return integer((n >> 1n) ^ -(n & 1n), intMode);
  return integer(n % 2 ? -(n + 1) / 2 : n / 2, intMode);
}

/**
 * @param {number | bigint} value
 * @param {IntMode} intMode
 */
function integer(value, intMode) {
  if (intMode !== "number") return intMode === "bigint" ? BigInt(value) : String(value);
  if (Number.isSafeInteger(Number(value))) return Number(value);
  throw new RangeError(
    "Received integer which is too large to be safely represented as a JavaScript number",
  );
}

/**
 * @param {any} outcome Of the pipeline's first request.
 * @param {Run} run
 * @param {IntMode} intMode
 * @returns {ResultSet[]}
 */
function fromPipeline({ error, response }, run, intMode) {
  if (error) throw failure(error);
  /** @param {any} cell */
  const value = ({ type, value = null, base64 }) => {
    if (type === "blob") return new Uint8Array(Buffer.from(base64, "base64")).buffer;
    return type === "integer" ? integer(BigInt(value), intMode) : value;
  };
  /** @param {any} result */
  const resultSet = ({ cols, rows, affected_row_count: affected, last_insert_rowid: rowid }) =>
    new ResultSet(cols, rows.flat().map(value), affected, rowid ? BigInt(rowid) : undefined);
  if (run.mode === 0) return [resultSet(response.result)];
  // The first step is BEGIN, and the last two are COMMIT and ROLLBACK.
  const { step_results: results, step_errors: errors } = response.result;
  const failed = errors.slice(0, -1).findIndex(Boolean);
  const isOwn = failed >= 1 && failed <= run.statements.length;
  if (failed >= 0) throw failure(errors[failed], isOwn ? failed - 1 : undefined);
  return results.slice(1, -2).map(resultSet);
}

/**
 * Drizzle and Prisma look for SQLite's own message and code in the cause.
 * @param {{message: string, code?: string}} error
 * @param {number | null} [statement] Its place in a batch.
 */
function failure({ message, code = "UNKNOWN" }, statement) {
  const cause = Object.assign(new Error(message), { name: "ResponseError", code });
  const error = new LibsqlError(message, code, undefined, undefined, cause);
  if (typeof statement !== "number") return error;
  return new LibsqlBatchError(error.message, statement, code, undefined, undefined, cause);
}

/** @param {Buffer} body */
function parse(body) {
  try {
    return JSON.parse(body.toString());
  } catch {
    return undefined;
  }
}
