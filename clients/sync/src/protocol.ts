// The messages of the sync protocol, which docs/sync-protocol.md in Tidewater's manual defines.

export type Cell =
  null | number | string | { int: string } | { real: string } | { text: string } | { blob: string };

/** Values by their columns' ids. */
export type Cells = Record<string, Cell>;

export type Op =
  | { op: "insert"; table: number; set: Cells; or_replace?: true }
  | { op: "update"; table: number; key: Cell[]; set: Cells; or_replace?: true }
  | { op: "delete"; table: number; key: Cell[]; displaced?: true };

export interface Table {
  id: number;
  name: string;
  sql: string;
  columns: { id: number; name: string }[];
  key: number[];
  /** The other sets of columns to which foreign keys refer. */
  parent_keys?: number[][];
  key_is_rowid: boolean;
  read_only: string | null;
  indexes: string[];
}

/** A column of a table or a view whose values are kept as written, and compared as `type`. */
export interface Retyped {
  source: string;
  column: string;
  type: "TEXT" | "NUMERIC" | "REAL";
  collation: string;
}

export interface Schema {
  version: number;
  tables: Table[];
  views: { name: string; sql: string }[];
  retyped?: Retyped[];
  /** The file adds these if any column is retyped: all columns of each table and view, in order. */
  fields?: Record<string, { name: string; type: string }[]>;
  /** It also adds the unique keys that it has indexed by their retyped columns' converted values. */
  convertedKeys?: { table: string; columns: string[] }[];
}

export interface End {
  type: "end";
  database: string;
  cursor: string;
  marks: Record<string, number>;
}

export type Line =
  | { type: "snapshot"; schema: Schema }
  | { type: "clear"; table: number }
  | { type: "delete"; table: number; keys: Cell[][] }
  | { type: "rows"; table: number; rows: Cell[][] }
  | { type: "error"; code: string; message: string }
  | End;

export interface Rejection {
  code: string;
  message: string;
}

export interface PushReply {
  applied: number;
  rejected: Rejection | null;
}

export const MAX_PULL_WRITERS = 10_000;
export const MAX_PUSH_TRANSACTIONS = 1000;
export const MAX_PUSH_OPS = 100_000;
/** A request may have 32 MiB, with what surrounds the operations. */
export const MAX_OPS_BYTES = 31 << 20;
export const MAX_ROW_BYTES = 8 << 20;
