// Gives the error of a broken constraint SQLite's extended code, by which Prisma tells its kind.
//
// Hrana has no field for that code, but SQLite's message says the same.

/** @type {[RegExp, number][]} */
const KINDS = [
  [/^UNIQUE constraint failed/, 2067],
  [/^NOT NULL constraint failed/, 1299],
  [/^FOREIGN KEY constraint failed/, 787],
  [/^CHECK constraint failed/, 275],
];
const STATEMENT_METHODS = ["execute", "batch", "migrate", "executeMultiple", "commit"];

/**
 * @template {object} T
 * @param {T} target A client or a transaction.
 */
export function addRawCodes(target) {
  /** @type {any} */
  const methods = target;
  for (const name of STATEMENT_METHODS) {
    const method = methods[name];
    if (method)
      methods[name] = (/** @type {unknown[]} */ ...all) => method.apply(target, all).catch(rethrow);
  }
  return target;
}

/** @param {any} error */
function rethrow(error) {
  if (error?.code === "SQLITE_CONSTRAINT") {
    const message = error.message.replace(/^(SQLITE_CONSTRAINT: |SQLite error: )*/, "");
    error.rawCode ??= KINDS.find(([start]) => start.test(message))?.[1];
  }
  throw error;
}
