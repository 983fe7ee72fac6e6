import { createClient } from "@libsql/client/http";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const AGAIN = [421, 425, 429, 502, 503, 504];

/**
 * Sends a request again, under one key, until its outcome is known or 30 s have passed.
 * @param {Request} request
 */
async function fetchOnce(request) {
  const { url, method } = request;
  const headers = { ...Object.fromEntries(request.headers), "idempotency-key": randomUUID() };
  const body = await request.text();
  const deadline = Date.now() + 30_000;
  for (let pause = 20; Date.now() < deadline; pause = Math.min(2 * pause, 1000)) {
    const reply = await fetch(url, { method, headers, body }).catch(() => null);
    if (reply && !AGAIN.includes(reply.status)) return reply;
    await reply?.body?.cancel();
    await sleep(pause * (0.5 + Math.random()));
  }
  throw new Error(`${url} gave no answer for 30 s, so the request may or may not be applied`);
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
