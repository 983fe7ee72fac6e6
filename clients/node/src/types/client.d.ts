import type { Client, Config } from "@libsql/client";

/**
 * Makes a client for one database, as `createClient` of `@libsql/client` does. Its `fetch` should come
 * from `createFetch`. Without one, it uses the connections that all such clients of the process share.
 */
export function createClient(config: Config): Client;
