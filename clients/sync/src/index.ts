export type { Differences, RowDifference } from "./adopt/differences.js";
export type { Adoption, UnsafeTransaction } from "./adopt/index.js";
export { type Options, type SyncOptions, type SyncedDatabase, open } from "./database.js";
export type { Driver, Result, TursoFile, Value } from "./driver.js";
export type { Change } from "./entry.js";
export { SyncError } from "./errors.js";
export type { Rejected } from "./rejections.js";
export type { Parameter, Row, Transaction } from "./transaction.js";
