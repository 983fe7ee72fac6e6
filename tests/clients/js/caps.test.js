// Sync clients that push to a database which is capped or suspended.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { manage } from "./cluster.js";
import { WRITING_OFFLINE, assertEqual, phoneOf, workspace } from "./phones.js";

const FILES = "CREATE TABLE files (id INTEGER PRIMARY KEY, body TEXT)";
const IDS = "SELECT id FROM files ORDER BY id";

/** @type {(db: {name: string}, caps: object) => Promise<unknown>} */
const set = (db, caps) => manage("PATCH", `/v1/databases/${db.name}`, caps);

describe("caps", { concurrency: true }, () => {
  for (const client of WRITING_OFFLINE) {
    for (const { caps, why } of [
      { caps: { max_bytes: 50_000 }, why: /largest size/ },
      { caps: { suspended: true }, why: /suspended/ },
    ]) {
      test(`${client}: a push waits whole for the end of ${Object.keys(caps)}`, async (t) => {
        const db = await workspace(FILES);
        const phone = await phoneOf(t, client, db);
        await set(db, caps);
        await phone.sql("INSERT INTO files VALUES (1, 'small')");
        await phone.sql("INSERT INTO files VALUES (2, hex(zeroblob(30000)))");
        await assert.rejects(phone.sync(), why);
        await phone.sql("INSERT INTO files VALUES (3, 'later')");
        await assert.rejects(phone.sync(), why);
        assert.deepEqual(await db.sql(IDS), []);
        await set(db, { max_bytes: null, suspended: false });
        await phone.sync();
        assert.deepEqual(await db.sql(IDS), [[1], [2], [3]]);
        await assertEqual(phone, db, "files");
      });
    }

    test(`${client}: a first push of deletes is taken past the cap`, async (t) => {
      const db = await workspace(FILES);
      await db.sql("INSERT INTO files VALUES (1, 'small'), (2, hex(zeroblob(30000)))");
      await set(db, { max_bytes: 50_000, suspended: true });
      const phone = await phoneOf(t, client, db);
      await set(db, { suspended: false });
      await phone.sql("DELETE FROM files WHERE id = 1");
      await phone.sync();
      assert.deepEqual(await db.sql(IDS), [[2]]);
    });
  }
});
