export interface Options {
  /**
   * The URLs of some of one cluster's edges, such as `https://e1:7700`. A request to any of them can
   * then start while that one is down. The other edges are learned from whichever answers.
   */
  edges?: readonly string[];
  /** For how many milliseconds a request may be sent again. The default is 30,000. */
  retryFor?: number;
}

export interface Fetch {
  (input: Request | string | URL, init?: RequestInit): Promise<Response>;
  /** Closes its connections once their requests have ended. Idle ones keep no process running. */
  close(): void;
}

/** Makes a `fetch` for `@libsql/client`. Make one, and give it to the clients of all databases. */
export function createFetch(options?: Options): Fetch;

/**
 * The URL of the database `name` at an edge or a balancer, with its closing slash. It throws a
 * `RangeError` if the name isn't valid, so a name that a user chose can't lead to another database.
 */
export function databaseUrl(edge: string, name: string): string;
