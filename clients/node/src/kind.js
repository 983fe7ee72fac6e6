// Tells from a request's body when it is safe to send it again.

/**
 * - `harmless` commits nothing: a read, or the start of a transaction.
 * - `whole` has a stream to itself, so a key makes it apply once.
 * - `last` ends a stream, as a `COMMIT` does. A key covers it too.
 * - `first` and `within` leave their stream open, which no key can cover.
 * @typedef {"harmless" | "whole" | "last" | "first" | "within"} Kind
 */

/**
 * @param {import("./message.js").Message} message
 * @returns {Kind}
 */
export function kindOf({ method, path, body, run }) {
  if (run) return run.isLoneSelect ? "harmless" : "whole";
  if (method !== "POST") return "harmless";
  if (/\/v1\/(execute|batch)$/.test(path)) return "whole";
  try {
    const { baton, requests = [] } = JSON.parse(body);
    const closes = requests.length > 1 && requests.at(-1).type === "close";
    if (baton) return closes ? "last" : "within";
    if (closes) return isLoneSelect(requests) ? "harmless" : "whole";
    return onlyBegins(requests) ? "harmless" : "first";
  } catch {
    // The edge will say what is wrong with it.
    return "within";
  }
}

/** @param {any[]} requests */
function isLoneSelect(requests) {
  return requests.length === 2 && isSelect(requests[0].stmt?.sql ?? "");
}

/** @param {string} sql */
export function isSelect(sql) {
  return /^\s*select\b/i.test(sql);
}

/**
 * If its reply is lost, nobody can commit the transaction that it began.
 * @param {any[]} requests
 */
function onlyBegins(requests) {
  const [first, ...others] = requests.filter((request) => request.type !== "store_sql");
  /** @type {any[]} */
  const [begin, ...steps] = first?.batch?.steps ?? [first];
  const isChained = steps.every(
    ({ condition }, n) => condition?.type === "ok" && condition.step === n,
  );
  const begins = /^\s*begin\b/i.test(begin?.stmt?.sql ?? "");
  const stored = new Map(requests.map(({ sql_id, sql }) => [sql_id, sql]));
  // A step has one statement. One that starts with a comment may be anything.
  const goesOn = /^\s*(?!commit|end|rollback)[a-z]/i;
  const staysOpen = steps.every(({ stmt }) =>
    goesOn.test(stmt?.sql ?? stored.get(stmt?.sql_id) ?? ""),
  );
  return begins && isChained && others.length === 0 && (steps.length <= 1 || staysOpen);
}
