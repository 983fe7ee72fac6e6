// Calls the database's home over HTTP. Every call of the protocol is safe to repeat.

import { SyncError, messageOf } from "./errors.js";

export interface HomeOptions {
  /** The database's URL, such as `https://HOST/db/acme/schema/7/`. */
  url: string;
  /** A token, or a function that is asked for one before each request. */
  token?: string | (() => string | Promise<string>);
  /** For how long a request is repeated after an error that may pass. The default is 5,000. */
  retryForMs?: number;
  fetch?: (url: string, init: RequestInit) => Promise<Response>;
}

/** The server's errors that may pass, by their statuses. */
const PASSING = new Map([
  [421, "NOT_HOME"],
  [425, "NOT_YET"],
  [429, "BUFFER_FULL"],
  [503, "UNAVAILABLE"],
  [504, "OUTCOME_UNKNOWN"],
]);
const PASSING_CODES = ["NETWORK", ...PASSING.values()];
const TIMEOUTS = [408, 499];
/** Longer than the server waits for changes, or works on a request. */
const SILENCE_MS = 90_000;
/** A call that needn't wait is first given less, as it may have reached an edge that has stalled. */
const FIRST_SILENCE_MS = 5000;
/** An upload shows no progress, so it gets the time that it needs at this rate. */
const SLOWEST_BYTES_PER_MS = 4;
/** The same goes for a download where `fetch` can't stream, as in React Native. */
const UNSTREAMED_MS = 30 * 60_000;
const LONGEST_PAUSE_MS = 1000;

export class Home {
  readonly url: string;
  private readonly options: HomeOptions;

  constructor(options: HomeOptions) {
    if (!/^https?:\/\/[^?#]+$/.test(options.url)) {
      throw new SyncError("BAD_REQUEST", "the url must look like https://HOST/db/NAME/schema/7/");
    }
    // `fetch` or a proxy would resolve these, and so reach another database.
    if (/\/(\.|%2e){1,2}(\/|$)|%2[5f]|%5c|[\\\t\n\r]/i.test(options.url)) {
      throw new SyncError("BAD_REQUEST", "a database's name has 1 to 128 of a-z, 0-9, - and _");
    }
    this.url = options.url.replace(/\/?$/, "/");
    this.options = options;
  }

  /** Runs `attempt` until it succeeds, fails for good or runs out of time. */
  async persist<T>(signal: AbortSignal, attempt: () => Promise<T>): Promise<T> {
    let deadline;
    for (let pause = 20; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MS)) {
      try {
        return await attempt();
      } catch (error) {
        deadline ??= Date.now() + (this.options.retryForMs ?? 5000);
        const mayPass =
          error instanceof SyncError &&
          PASSING_CODES.includes(error.code) &&
          !(error instanceof LastingProxyError);
        if (!mayPass || signal.aborted || Date.now() >= deadline) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, pause * (0.5 + Math.random())));
    }
  }

  call<Reply>(verb: string, body: string, signal: AbortSignal): Promise<Reply> {
    let isHasty = this.options.retryForMs !== 0;
    return this.persist(signal, async () => {
      const silenceMs = isHasty ? FIRST_SILENCE_MS : SILENCE_MS;
      isHasty = false;
      let text = "";
      for await (const line of this.lines(verb, body, signal, silenceMs)) text += line;
      return parse<Reply>(text);
    });
  }

  /** Sends one request, and gives the lines of its reply that aren't empty. */
  async *lines(
    verb: string,
    body: string,
    signal: AbortSignal,
    silenceMs = SILENCE_MS,
  ): AsyncGenerator<string> {
    const { token, fetch: send = fetch } = this.options;
    const bearer = typeof token === "function" ? await token() : token;
    const headers: Record<string, string> = { "content-type": "application/json" };
    if (bearer) headers.authorization = `Bearer ${bearer}`;

    const request = new AbortController();
    const abort = () => request.abort();
    let timer: ReturnType<typeof setTimeout> | undefined;
    const allow = (ms: number) => {
      clearTimeout(timer);
      timer = setTimeout(abort, ms);
    };
    signal.addEventListener("abort", abort);
    if (signal.aborted) abort();
    try {
      const canStream = "body" in Response.prototype || verb !== "pull";
      allow(canStream ? silenceMs + body.length / SLOWEST_BYTES_PER_MS : UNSTREAMED_MS);
      const init = { method: "POST", headers, body, signal: request.signal };
      const reply = await send(`${this.url}sync/${verb}`, init);
      if (!reply.ok) throw refusal(reply.status, await reply.text());
      let rest = "";
      for await (const piece of piecesOf(reply)) {
        const lines = piece.split("\n");
        lines[0] = rest + lines[0];
        rest = lines.pop()!;
        yield* lines.filter((line) => line.trim());
        allow(SILENCE_MS);
      }
      if (rest.trim()) yield rest;
    } catch (cause) {
      if (cause instanceof SyncError) throw cause;
      if (signal.aborted) throw new SyncError("CLOSED", "this database has been closed", { cause });
      throw new SyncError("NETWORK", `can't reach ${this.url}: ${messageOf(cause)}`, { cause });
    } finally {
      clearTimeout(timer);
      signal.removeEventListener("abort", abort);
      abort();
    }
  }
}

/** The schema version that a database's URL names, if any. */
export function versionIn(url: string): number | undefined {
  const digits = /\/db\/[^/]+\/(?:.+\/)?schema\/(\d+)\/?$/.exec(url)?.[1];
  return digits === undefined ? undefined : Number(digits);
}

/** A reply that isn't a JSON object was cut short, or came from a proxy or a hotspot's login page. */
export function parse<T>(text: string): T {
  try {
    const value = JSON.parse(text);
    if (value instanceof Object) return value as T;
  } catch {
    // It is reported below.
  }
  throw new SyncError("NETWORK", `the reply is not Tidewater's: ${text.slice(0, 80)}`);
}

/** A proxy gave a status that a repeat would get too. */
class LastingProxyError extends SyncError {}

/**
 * Only the server's own word means that a request was refused. The other packages have the same rule,
 * and the table in `tests/clients/repeats.json` is run against all of them.
 */
function refusal(status: number, text: string): SyncError {
  const isLasting = status < 500 && !PASSING.has(status) && !TIMEOUTS.includes(status);
  try {
    const { code, message = code } = JSON.parse(text);
    const isOwn = isLasting ? /^[A-Z_]+$/.test(code) : code && code === PASSING.get(status);
    if (isOwn) return new SyncError(code, message);
  } catch {
    // It is a proxy's reply, and is reported below.
  }
  const message = `a proxy answered with status ${status}: ${text.slice(0, 80)}`;
  return new (isLasting ? LastingProxyError : SyncError)("NETWORK", message);
}

async function* piecesOf(reply: Response): AsyncGenerator<string> {
  if (!reply.body?.getReader) return yield await reply.text();
  const [reader, decoder] = [reply.body.getReader(), new TextDecoder()];
  for (let piece; !(piece = await reader.read()).done;) {
    yield decoder.decode(piece.value, { stream: true });
  }
}
