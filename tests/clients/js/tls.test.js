// Which protocol a client gets from its TLS handshake.

import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { connect } from "node:tls";
import { createDatabase } from "./cluster.js";
import { createFetch } from "./packed.js";

test("only a client whose first choice is HTTP/2 gets it", async () => {
  const { hostname, port } = new URL(process.env.TIDEWATER_URL ?? "");
  for (const ALPNProtocols of [["h2", "http/1.1"], ["http/1.1", "h2"], ["http/1.0"]]) {
    const socket = connect({ host: hostname, port: Number(port), ALPNProtocols });
    await once(socket, "secureConnect");
    assert.equal(socket.alpnProtocol === "h2", ALPNProtocols[0] === "h2");
    socket.destroy();
  }
});

test("the package loses no reply while it sends large requests", async (t) => {
  const db = createClient({ ...(await createDatabase()), fetch: createFetch({ retryFor: 0 }) });
  const overHttp1 = t.mock.method(globalThis, "fetch");
  const lengths = [7e6, 1, 7e6, 2, 7e6, 3];
  const measure = async (length = 0) =>
    (await db.execute("SELECT length(?)", ["x".repeat(length)])).rows[0][0];
  assert.deepEqual(await Promise.all(lengths.map(measure)), lengths);
  assert.equal(overHttp1.mock.callCount(), 0);
});
