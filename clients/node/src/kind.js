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
export function kindOf({ method, path, body }) {
  if (method !== "POST") return "harmless";
  if (/\/v1\/(execute|batch)$/.test(path)) return "whole";
  try {
    const { baton, requests = [] } = JSON.parse(body);
    const closes = requests.length > 1 && requests.at(-1).type === "close";
    if (baton) return closes ? "last" : "within";
    if (closes) return isLoneSelect(requests) ? "harmless" : "whole";
    return onlyBegins(requests, body) ? "harmless" : "first";
  } catch {
    // The edge will say what is wrong with it.
    return "within";
  }
}

/** @param {any[]} requests */
function isLoneSelect(requests) {
  return requests.length === 2 && /^\s*select\b/i.test(requests[0].stmt?.sql ?? "");
}

/**
 * If its reply is lost, nobody can commit the transaction that it began.
 * @param {any[]} requests
 * @param {string} body
 */
function onlyBegins(requests, body) {
  const [first, ...others] = requests.filter((request) => request.type !== "store_sql");
  /** @type {any[]} */
  const [begin, ...steps] = first?.batch?.steps ?? [first];
  const isChained = steps.every(
    ({ condition }, n) => condition?.type === "ok" && condition.step === n,
  );
  const begins = /^\s*begin\b/i.test(begin?.stmt?.sql ?? "");
  // In JSON, a word may follow an escape such as `\n`.
  const mayEnd = /(\b|\\[a-z]|\\u\w{4})(commit|end|rollback)\b/i.test(body);
  return begins && isChained && others.length === 0 && (steps.length <= 1 || !mayEnd);
}
