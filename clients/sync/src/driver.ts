// What the package needs of a SQLite library. It uses no extension, hook or custom function.

/** A number that is a safe integer is bound as INTEGER. A larger INTEGER is read as a bigint. */
export type Value = null | number | bigint | string | Uint8Array;

export interface Result {
  columns: string[];
  rows: Value[][];
}

/** One connection to SQLite 3.42 or later. The package makes one call at a time. */
export interface Driver {
  /** Runs a script. */
  exec(sql: string): Promise<unknown>;
  /** Runs one statement to its end. */
  all(sql: string, params: Value[]): Promise<Result>;
  close(): Promise<unknown>;
  /** Opens a copy of a file of Turso's client, so that `adopt` can take its path. */
  copyTursoFile?(path: string): Promise<TursoFile>;
}

/** A file of Turso's sync client. */
export interface TursoFile {
  /** A connection to a copy of the file and its `-wal`, since SQLite alters a file that it opens. */
  copy: Driver;
  /** The text of its `-info` file. */
  info: string;
}

/** Converts an INTEGER for a library that reads each one as a bigint. */
export function narrow(value: Value): Value {
  const isSafe = typeof value === "bigint" && Number.isSafeInteger(Number(value));
  return isSafe ? Number(value) : value;
}

/** Converts a parameter for a library that binds each number as REAL. */
export function widen(value: Value): Value {
  return Number.isSafeInteger(value) ? BigInt(value as number) : value;
}
