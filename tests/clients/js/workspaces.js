import { createClient } from "@libsql/client/http";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const NOT_APPLIED = [421, 425, 429, 503];
const UNKNOWN = [502, 504];

/**
 * Sends a request again, under one key, until its outcome is known or 30 s have passed.
 * @param {Request} request
 */
async function fetchOnce(request) {
  const { url, method } = request;
  const headers = { ...Object.fromEntries(request.headers), "idempotency-key": randomUUID() };
  const body = await request.text();
  const deadline = Date.now() + 30_000;
  let mayBeApplied = false;
  // A stalled edge never answers. If the request is merely slow, its next try gets the full time.
  let patience = 5_000;
  for (let pause = 20; Date.now() < deadline; pause = Math.min(2 * pause, 1000)) {
    const signal = AbortSignal.timeout(patience);
    const reply = await fetch(url, { method, headers, body, signal }).catch(() => null);
    const text = await reply?.text().catch(() => undefined);
    if (!reply || text === undefined || UNKNOWN.includes(reply.status)) {
      mayBeApplied = true;
      if (signal.aborted) patience = 75_000;
    } else if (!NOT_APPLIED.includes(reply.status) && !text.includes('"code":"BUFFER_FULL"')) {
      const isRefused = !reply.ok || /"code":"(SCHEMA_LOCKED|READ_ONLY)"/.test(text);
      if (isRefused && mayBeApplied) break;
      return new Response(text, reply);
    }
    await sleep(pause * (0.5 + Math.random()));
  }
  throw new Error(`a request to ${url} ${mayBeApplied ? "may or may not be" : "was not"} applied`);
}

/**
 * A client for `execute` and `batch` on one workspace. It is cheap, so make one for each use.
 * @param {string} origin
 * @param {string} authToken
 * @param {string} name
 */
export function workspace(origin, authToken, name) {
  const url = `${origin}/db/${encodeURIComponent(name)}/`;
  return createClient({ url, authToken, fetch: fetchOnce });
}
