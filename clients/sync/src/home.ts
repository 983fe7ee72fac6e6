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

const PASSING = ["NETWORK", "UNAVAILABLE", "NOT_YET", "NOT_HOME", "BUFFER_FULL", "OUTCOME_UNKNOWN"];
/** Longer than the server waits for changes, or works on a request. */
const SILENCE_MS = 90_000;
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
        const mayPass = error instanceof SyncError && PASSING.includes(error.code);
        if (!mayPass || signal.aborted || Date.now() >= deadline) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, pause * (0.5 + Math.random())));
    }
  }

  call<Reply>(verb: string, body: string, signal: AbortSignal): Promise<Reply> {
    return this.persist(signal, async () => {
      let text = "";
      for await (const line of this.lines(verb, body, signal)) text += line;
      return parse<Reply>(text);
    });
  }

  /** Sends one request, and gives the lines of its reply that aren't empty. */
  async *lines(verb: string, body: string, signal: AbortSignal): AsyncGenerator<string> {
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
      allow(canStream ? SILENCE_MS + body.length / SLOWEST_BYTES_PER_MS : UNSTREAMED_MS);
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

function refusal(status: number, text: string): SyncError {
  try {
    const { code, message } = JSON.parse(text);
    if (typeof code === "string") return new SyncError(code, message);
  } catch {
    // It is a proxy's reply, and is reported below.
  }
  return new SyncError("NETWORK", `a proxy answered with status ${status}: ${text.slice(0, 80)}`);
}

async function* piecesOf(reply: Response): AsyncGenerator<string> {
  if (!reply.body?.getReader) return yield await reply.text();
  const [reader, decoder] = [reply.body.getReader(), new TextDecoder()];
  for (let piece; !(piece = await reader.read()).done;) {
    yield decoder.decode(piece.value, { stream: true });
  }
}
