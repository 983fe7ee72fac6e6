// Requests and replies, as the package's parts pass them to each other.

/**
 * @typedef {object} Message
 * @property {string} method
 * @property {string} path From `/db/` on.
 * @property {string} database
 * @property {Record<string, string>} headers
 * @property {string} body
 * @property {import("./run.js").Run} [run] In place of a body. The path is then the database's own.
 * @property {boolean} [isInTransaction] Whether it goes on with a stream that is open.
 * @property {AbortSignal} [signal]
 *
 * @typedef {object} Reply
 * @property {number} status
 * @property {Record<string, string>} headers
 * @property {Buffer<ArrayBuffer>} body
 * @property {Columns[]} [columns] The connection's slots, if the body is rows and not JSON.
 * @property {boolean} [isFramed] It came by the direct protocol, and so is whole and an edge's own.
 * @property {boolean} [isLasting] A proxy gave a status that a repeat would get too.
 * @property {Late} [late] The try was too slow, and is still open.
 *
 * @typedef {{reply: Promise<Reply>, cancel(): void}} Late
 *
 * @typedef {{name: string | null, decltype: string | null}[]} Columns
 *
 * @typedef {object} Patience When to give up on one try, in milliseconds.
 * @property {number} silence For a connection that answers nothing, not even a ping.
 * @property {number} total
 * @property {number} [queue] For its turn on a connection.
 * @property {number} [slow] Where no ping reaches the edge: when to report the try as `late`.
 * @property {boolean} [isOneNode] Whether the edge itself is at the other end of HTTP/2.
 */

/**
 * @param {Message} message
 * @returns {Message}
 */
export function asHttp(message) {
  const { run, path } = message;
  return run ? { ...message, path: `${path}v2/pipeline`, body: run.toPipeline() } : message;
}

/**
 * Whether the database's home has too much to do, so that no other edge would do better.
 * @param {Reply} reply
 */
export function isOverloaded({ status, body }) {
  return status === 503 && body.includes('"overloaded":true');
}

/** @param {string} cause */
export function notApplied(cause) {
  return failure(503, "UNAVAILABLE", `${cause}, and the request was not applied: try again`);
}

/** @param {string} cause */
export function outcomeUnknown(cause) {
  return failure(504, "OUTCOME_UNKNOWN", `${cause}, so the request may or may not be applied`);
}

/**
 * In the form of an edge's own errors, so that the app finds the same `code`.
 * @param {number} status
 * @param {string} code
 * @param {string} message
 * @returns {Reply}
 */
function failure(status, code, message) {
  const body = Buffer.from(JSON.stringify({ code, message, error: message }));
  return { status, headers: { "content-type": "application/json" }, body };
}
