// Times a first sync of 12 MB and 120 tables, and an edit's round trip, on a cluster that it starts.
//
//   tests/clients/install sync && node tests/clients/js/offline/bench.js target/release/tidewater

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { APP } from "./packed.js";

const [TABLES, ROWS, FIRST_SYNCS, EDITS] = [120, 250, 5, 101];

const dir = `${APP}/cluster`;
const options = ["--dir", dir, "--port", "0", "--regions", "1", "--latency", "0", "--auth"];
const cluster = spawn(process.argv[2], ["dev", ...options], {
  stdio: ["ignore", "pipe", "inherit"],
});
await once(cluster.stdout, "data");
try {
  const { url, token } = JSON.parse(readFileSync(`${dir}/cluster.json`, "utf8"));
  Object.assign(process.env, { TIDEWATER_URL: url, TIDEWATER_TOKEN: token });
  await measure();
} finally {
  cluster.kill();
  await once(cluster, "exit");
}

/** @type {(name: string, count: number, work: (n: number) => Promise<unknown>) => Promise<void>} */
async function time(name, count, work) {
  const times = [];
  for (let n = 0; n < count; n++) {
    const start = performance.now();
    await work(n);
    times.push(performance.now() - start);
  }
  times.sort((a, b) => a - b);
  const [least, median, most] = [times[0], times[count >> 1], times[count - 1]].map((it) =>
    it.toFixed(1),
  );
  console.log(`${name}: median ${median} ms, from ${least} to ${most} in ${count} runs`);
}

async function measure() {
  const { workspace } = await import("./workspace.js");
  const tables = Array.from({ length: TABLES }, (_, n) => `t${n}`);
  const columns = Array.from({ length: 11 }, (_, n) => `c${n}`);
  const home = await workspace(
    tables.map((it) => `CREATE TABLE ${it}(id TEXT PRIMARY KEY, ${columns});`).join(""),
  );
  // A row has 400 bytes of text, with its key, and five numbers.
  const values = columns.map((_, n) => (n < 6 ? "hex(randomblob(32))" : n < 10 ? "i" : "i / 7.0"));
  for (const table of tables) {
    await home.office(`WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT ${ROWS})
      INSERT INTO ${table} SELECT printf('%016d', i), ${values} FROM n`);
  }

  const phones = await Promise.all(Array.from({ length: FIRST_SYNCS }, () => home.phone()));
  await time("first sync", FIRST_SYNCS, (n) => phones[n].sync());
  const [phone] = phones;
  await time("edit and sync", EDITS, async (n) => {
    await phone.execute("UPDATE t7 SET c6 = ? WHERE id = printf('%016d', ?)", [-n, 1 + n]);
    await phone.sync();
  });
  assert.deepEqual(await home.office("SELECT count(*) FROM t7 WHERE c6 <= 0"), [[EDITS]]);
  for (const sql of tables.map((it) => `SELECT * FROM ${it} ORDER BY id`)) {
    assert.deepEqual(await phone.rows(sql), await home.office(sql));
  }
}
