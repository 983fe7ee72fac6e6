// Runs an app's statements, and seals what they change in the same local transaction.

import { type Policies, checkLogSize, takeLog } from "./capture.js";
import type { Result, Value } from "./driver.js";
import { entryOf } from "./entry.js";
import { SyncError, messageOf } from "./errors.js";
import { type File, type LocalSchema, Mode } from "./file.js";
import { type Stamp, append } from "./outbox.js";
import { Queue } from "./queue.js";
import { convertRetyped } from "./retyped.js";
import { checkAsks, describe } from "./sql.js";
import { REFUSAL } from "./triggers.js";

/** A boolean is stored as 1 or 0. */
export type Parameter = Value | boolean;
export type Row = Record<string, Value>;

/** What a database and a transaction have in common. */
export abstract class Executor {
  /** Runs one statement, and returns its columns' names and its rows as arrays. */
  abstract executeRaw(sql: string, params?: readonly Parameter[]): Promise<Result>;

  /** Runs one statement, and returns its rows. */
  async execute<T = Row>(sql: string, params: readonly Parameter[] = []): Promise<T[]> {
    const { columns, rows } = await this.executeRaw(sql, params);
    return rows.map((row) => Object.fromEntries(columns.map((it, n) => [it, row[n]])) as T);
  }
}

export class Transaction extends Executor {
  private readonly file: File;
  private readonly queue = new Queue();
  private readonly schema: LocalSchema;
  private readonly policies: Policies;
  /** Those of the writes that it has made. */
  private readonly verbs = new Set<string>();
  private ended?: Error;

  private constructor(file: File, schema: LocalSchema, policies: Policies) {
    super();
    this.file = file;
    this.schema = schema;
    this.policies = policies;
  }

  /** @internal Lends the file to `work`, within a transaction that the caller has begun. */
  static async lend<T>(
    file: File,
    schema: LocalSchema,
    policies: Policies,
    work: (tx: Transaction) => T | Promise<T>,
  ): Promise<T> {
    const tx = new Transaction(file, schema, policies);
    const end = async () => {
      const cause = tx.ended;
      tx.ended = new SyncError(
        "CLOSED",
        "this transaction has ended: await each of its statements",
      );
      file.isLent = false;
      return cause;
    };
    file.isLent = true;
    let result: T;
    try {
      result = await work(tx);
    } catch (error) {
      await tx.queue.run(end);
      throw error;
    }
    const rollback = await tx.queue.run(end);
    if (rollback) throw rollback;
    return result;
  }

  executeRaw(sql: string, params: readonly Parameter[] = []): Promise<Result> {
    return this.queue.run(async () => {
      if (this.ended) throw this.ended;
      const statement = describe(sql);
      checkAsks(statement, this.verbs);
      try {
        if (statement.verb) await this.policies.note(this.file, statement.replaces);
        const result = await run(this.file, this.schema, sql, params);
        if (statement.verb) this.verbs.add(statement.verb);
        return result;
      } catch (cause) {
        // `OR ROLLBACK` or a full disk ends the transaction, which takes the mode back too.
        const message = `SQLite rolled this transaction back: ${messageOf(cause)}`;
        const rollback = new SyncError("ROLLED_BACK", message, { cause });
        this.ended = await this.file.value("SELECT mode FROM _tidewater_state").then(
          (mode) => (mode === Mode.Capture ? undefined : rollback),
          (failure) => failure,
        );
        throw cause;
      }
    });
  }
}

export async function run(
  file: File,
  schema: LocalSchema,
  sql: string,
  params: readonly Parameter[],
): Promise<Result> {
  try {
    const converted = convertRetyped(schema, sql);
    const { columns, rows } = await file.driver.all(
      converted.sql,
      converted.arrange(params.map(checked)),
    );
    return { columns: columns.map(converted.restore), rows };
  } catch (cause) {
    const [, refusal] = messageOf(cause).split(REFUSAL);
    throw refusal ? new SyncError("NOT_SYNCABLE", REFUSAL + refusal, { cause }) : cause;
  }
}

/** Adds what the open transaction has changed to the outbox. Returns whether that is anything. */
export async function seal(
  file: File,
  schema: LocalSchema,
  stamp: Stamp,
  policies: Policies,
): Promise<boolean> {
  await checkLogSize(file);
  const ops = await takeLog(file, schema, policies);
  if (ops.length) await append(file, stamp, entryOf(schema.version, schema.tables, ops));
  return ops.length > 0;
}

/** Libraries differ in what they make of any other value, and some store NULL in its place. */
function checked(value: Parameter, n: number): Value {
  if (typeof value === "boolean") return Number(value);
  if (typeof value === "bigint" && BigInt.asIntN(64, value) === value) return value;
  if (typeof value === "string" || typeof value === "number") return value;
  if (value === null || value instanceof Uint8Array) return value;
  const kinds = "null, a boolean, a number, a 64-bit bigint, a string or a Uint8Array";
  throw new SyncError("BAD_REQUEST", `parameter ${n + 1} must be ${kinds}`);
}
