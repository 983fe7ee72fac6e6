// The console tells records apart, says what each did, and follows a row wherever it goes.

import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { ORIGIN, closeBrowser, enter, open, rows, settled, texts, workspaceOf } from "./browser.js";
import { createDatabase, manage, now, regions } from "./cluster.js";

/** @import {Page} from "playwright-core" */

const JOBS = "CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT, note TEXT)";

/** @param {Page} page Each change in a row's history, newest first: what it was, and its values. */
async function history(page) {
  await settled(page);
  const entries = await page.locator(".history > li").all();
  return Promise.all(
    entries.map((entry) => entry.locator(".chips > :first-child, .value").allTextContents()),
  );
}

describe("the console's past", { concurrency: 2 }, () => {
  after(closeBrowser);

  test("tells a delete from the release that shares its commit time", async (t) => {
    const { client, publish, link } = await workspaceOf(JOBS);
    await client.execute("INSERT INTO jobs (id, title) VALUES (1, 'Pump'), (2, 'Boiler')");
    await publish("ALTER TABLE jobs ADD urgent");
    await client.execute("DELETE FROM jobs WHERE id = 2");
    const page = await open(t, `${link}?tab=activity`);
    assert.deepEqual((await texts(page, ".effects")).slice(0, 3), [
      "jobs 1 deleted id = 2",
      "Upgraded to v2 Column jobs.urgent was added",
      "jobs 2 added id = 1, 2",
    ]);
    await page.getByText("What changed").first().click();
    assert.deepEqual(await rows(page), [["2", "Boiler", "NULL", "NULL"]]);
    assert.deepEqual(await texts(page, ".sentences li"), []);
    await page.goBack();
    await page.getByText("What changed").nth(1).click();
    assert.deepEqual(await texts(page, ".sentences li"), ["Column jobs.urgent was added"]);
    assert.deepEqual(await rows(page), []);
  });

  test("steps from what one record changed to what its neighbours did", async (t) => {
    const { client, link } = await workspaceOf("CREATE TABLE jobs (title TEXT)");
    for (const title of "abcd") await client.execute(`INSERT INTO jobs VALUES ('${title}')`);
    const page = await open(t, `${link}?tab=activity`);
    await page.getByText("What changed").nth(1).click();
    assert.deepEqual(await rows(page), [["c"]]);
    for (const [way, title] of [
      ["Earlier", "b"],
      ["Earlier", "a"],
      ["Later", "b"],
    ]) {
      await page.getByText(way).click();
      await page.getByRole("cell", { name: title, exact: true }).waitFor();
      assert.deepEqual(await rows(page), [[title]]);
    }
  });

  test("gives the true reason for a future time, and for a page past the end", async (t) => {
    const { client, link } = await workspaceOf(JOBS);
    await client.execute("INSERT INTO jobs (id, title) VALUES (1, 'Pump')");
    const page = await open(t, `${link}?page=3`);
    assert.deepEqual(await texts(page, ".empty"), ["There is no page 3 It had 1 row then."]);
    await page.getByText("Go to the last page").click();
    assert.deepEqual(await rows(page), [["1", "Pump", "NULL"]]);
    await enter(page, "Go to a time", "2999-01-01T00:00:00Z");
    await page.getByText("is in the future").waitFor();
  });

  test("links each of eight writers' records to its own change", async (t) => {
    const { client, link, url, authToken } = await workspaceOf(JOBS);
    const insert = (/** @type {number} */ id) =>
      client.execute("INSERT INTO jobs (id) VALUES (?)", [id]);
    for (const round of [0, 8]) {
      await Promise.all(Array.from({ length: 8 }, (_, writer) => insert(round + writer)));
    }
    const page = await open(t, `${link}?tab=activity`);
    const lines = (await texts(page, ".effects")).slice(0, -1);
    assert.equal(new Set(lines).size, 16);
    for (const [place, line] of lines.entries()) {
      await page.getByText("What changed").nth(place).click();
      const [[id], ...others] = await rows(page);
      assert.deepEqual([line, others], [`jobs 1 added id = ${id}`, []]);
      await page.goBack();
      await settled(page);
    }
    await enter(page, "Go to a time", "r5");
    await page.getByText("Record 5 of 17").waitFor();
    await page.getByText("Later ›").click();
    await page.getByText("Record 6 of 17").waitFor();
    const past = createClient({ url: `${url}at/r6/`, authToken });
    assert.equal((await past.execute("SELECT * FROM jobs")).rows.length, 5);
  });

  test("follows a row by its primary key, whichever rowid it has", async (t) => {
    const { client, link } = await workspaceOf("CREATE TABLE parts (code TEXT PRIMARY KEY, n)");
    for (const sql of [
      "INSERT INTO parts VALUES ('a', 1), ('z', 0)",
      "REPLACE INTO parts VALUES ('a', 2)",
      "UPDATE parts SET code = 'b' WHERE code = 'a'",
      "UPDATE parts SET n = 3 WHERE code = 'b'",
    ]) {
      await client.execute(sql);
    }
    const page = await open(t, `${link}?tab=row&table=parts&key=["a"]`);
    assert.deepEqual(await history(page), [
      ["Deleted"],
      ["Changed", "1", "2"],
      ["Added", "a", "1"],
    ]);
    await page.goto(`${ORIGIN}${link}?tab=row&table=parts&key=["b"]`);
    assert.deepEqual(await history(page), [
      ["Changed", "2", "3"],
      ["Added", "b", "2"],
    ]);
    await page.getByRole("link", { name: "Activity" }).click();
    assert.equal((await texts(page, ".effects"))[2], "parts 1 changed code = a");
  });

  test("keeps apart two rows whose keys are NULL", async (t) => {
    const { client, link } = await workspaceOf("CREATE TABLE parts (code TEXT PRIMARY KEY, n)");
    await client.execute("INSERT INTO parts VALUES (NULL, 1), (NULL, 2)");
    await client.execute("UPDATE parts SET n = n + 10");
    for (const tab of ["tables", "changes"]) {
      const page = await open(t, `${link}?tab=${tab}`);
      await page.getByRole("link", { name: "History" }).nth(1).click();
      assert.deepEqual(await history(page), [
        ["Changed", "2", "12"],
        ["Added", "NULL", "2"],
      ]);
    }
  });

  test("shows a deleted row as it was, and follows it through a rebuild", async (t) => {
    const { client, publish, mark, link } = await workspaceOf("CREATE TABLE words (word, status)");
    await client.execute("INSERT INTO words VALUES ('one', 'void'), ('two', 'done')");
    const first = await mark();
    await client.execute("DELETE FROM words WHERE word = 'one'");
    await publish(`CREATE TABLE new (word); INSERT INTO new SELECT word FROM words;
      DROP TABLE words; ALTER TABLE new RENAME TO words`);
    await publish("ALTER TABLE words ADD status DEFAULT 'open'");
    await client.execute("INSERT INTO words (word) VALUES ('three')");
    const page = await open(t, `${link}?tab=changes&at=${first}`);
    assert.deepEqual((await texts(page, "th")).slice(1, -1), [
      "word",
      "status",
      "status (dropped)",
    ]);
    assert.deepEqual(await texts(page, "tr.delete .value"), ["one", "void"]);
    assert.deepEqual(await texts(page, "tr.insert .value"), ["three", "open"]);
    await page.locator("tr.delete").getByRole("link", { name: "History" }).click();
    assert.deepEqual(await history(page), [["Deleted"], ["Added", "one", "void"]]);
  });

  test("shows a table whose generated column a release has dropped", async (t) => {
    const { client, publish, link } = await workspaceOf("CREATE TABLE parts (n, twice AS (2 * n))");
    await publish("ALTER TABLE parts DROP twice; ALTER TABLE parts ADD thrice AS (3 * n)");
    await client.execute("INSERT INTO parts VALUES (1)");
    assert.deepEqual(await rows(await open(t, link)), [["1", "3"]]);
  });

  for (const owner of ["an app's", "a database's own"]) {
    test(`follows a row of ${owner} table through a dropped column and a rename`, async (t) => {
      const isOwn = owner !== "an app's";
      const { client, publish, mark, link } = await workspaceOf(isOwn ? "" : JOBS);
      const migrate = isOwn ? (/** @type {string} */ sql) => client.executeMultiple(sql) : publish;
      if (isOwn) await migrate(JOBS);
      await client.execute("INSERT INTO jobs VALUES (1, 'Pump', 'gate')");
      const first = await mark();
      await client.execute("UPDATE jobs SET note = 'dog'");
      await migrate(`CREATE TABLE new (id INTEGER PRIMARY KEY, title TEXT);
        INSERT INTO new SELECT id, title FROM jobs; DROP TABLE jobs; ALTER TABLE new RENAME TO jobs`);
      await migrate("ALTER TABLE jobs RENAME TO tasks");
      await client.execute("UPDATE tasks SET title = 'Valve'");
      const whole = [
        ["Changed", "Pump", "Valve"],
        ["Changed", "gate", "dog"],
        ["Added", "1", "Pump", "gate"],
      ];
      for (const start of [link, `${link}?at=${first}`]) {
        const page = await open(t, start);
        await page.getByRole("link", { name: "History" }).click();
        assert.deepEqual(await history(page), whole, start);
        assert.match((await texts(page, "dt")).join(), /^title,note ?since dropped/);
        for (const entry of [0, 2]) {
          await page.locator(".history .chips a").nth(entry).click();
          assert.deepEqual(await history(page), whole, "at a moment when it had the other name");
        }
      }
    });
  }

  test("shows the workspace that had a name, and not the one that has it now", async (t) => {
    const { name } = await createDatabase();
    const fill = async (/** @type {string} */ title) => {
      const { token: authToken } = await manage("POST", "/v1/tokens", { db: name });
      const client = createClient({ url: `${ORIGIN}/db/${name}/`, authToken });
      await client.executeMultiple(`${JOBS}; INSERT INTO jobs VALUES (1, '${title}', NULL)`);
      const then = await now();
      await client.execute("UPDATE jobs SET note = ?", [`${title} note`]);
      return then;
    };
    const then = await fill("old");
    await manage("DELETE", `/v1/databases/${name}`);
    await manage("PUT", `/v1/databases/${name}`, { region: (await regions())[0] });
    await fill("new");
    const page = await open(t, `/console/db/${name}?at=${then}`);
    await page.getByText("Another database has this name now").waitFor();
    await page.getByRole("link", { name: "History" }).click();
    assert.deepEqual(await history(page), [
      ["Changed", "NULL", "old note"],
      ["Added", "1", "old", "NULL"],
    ]);
    await page.getByRole("link", { name: "Changes" }).click();
    assert.deepEqual(await texts(page, "ins"), ["old note"]);
    await page.getByRole("link", { name: "Tables" }).click();
    await settled(page);
    await enter(page, "Go to a time", "r3");
    await page.waitForURL(/at=r3/);
    assert.deepEqual(await rows(page), [["1", "old", "old note"]]);
    // The name's new database has skipped that record's number.
    await page.goto(`${ORIGIN}/console/db/${name}?at=r3`);
    assert.match(await page.getByRole("alert").innerText(), /skips record 3/);
    const { lsn } = await manage("GET", `/v1/databases/${name}`);
    await page.goto(`${ORIGIN}/console/db/${name}?at=r${lsn}`);
    assert.deepEqual(await rows(page), [["1", "new", "new note"]]);
  });

  test("has a write in Changes as soon as it is acknowledged", async (t) => {
    const { client, mark, link } = await workspaceOf(JOBS);
    const empty = await mark();
    await client.execute("INSERT INTO jobs (id) VALUES (1)");
    const page = await open(t, `${link}?at=${empty}`);
    for (const id of [2, 3]) {
      await client.execute("INSERT INTO jobs (id) VALUES (?)", [id]);
      await page.getByRole("link", { name: "Changes" }).click();
      assert.equal((await rows(page)).length, id);
    }
  });

  test("finds rows whatever their case, in any script", async (t) => {
    const { client, link } = await workspaceOf("CREATE TABLE people (name)");
    const names = [
      "Müller",
      "MU\u0308LLER",
      "Muller",
      "Straße",
      "Οδυσσεύς",
      "ИВАН",
      "İpek",
      "5%_*",
    ];
    await client.batch(names.map((name) => ["INSERT INTO people VALUES (?)", [name]]));
    const page = await open(t, link);
    for (const [typed, ...places] of /** @type {[string, ...number[]][]} */ ([
      ["MÜLLER", 0, 1],
      ["müll", 0, 1],
      ["STRASSE", 3],
      ["ΟΔΥΣΣΕΎΣ", 4],
      ["иван", 5],
      ["ipek", 6],
      ["%_*", 7],
    ])) {
      await enter(page, "Find rows", typed);
      assert.deepEqual(
        (await rows(page)).flat(),
        places.map((place) => names[place]),
        typed,
      );
    }
  });

  test("shows a large table's first page without counting it, until asked", async (t) => {
    const { client, link } = await workspaceOf(JOBS);
    await client.execute(`WITH RECURSIVE n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT 40000)
      INSERT INTO jobs (id) SELECT i FROM n`);
    const page = await open(t, link);
    assert.equal((await rows(page)).length, 50);
    await page.getByText("Over 10,000 rows").waitFor();
    await page.getByText("Count them").click();
    await page.getByText("40,000 rows").waitFor();
  });

  test("takes back each time as it prints it, and prints no two alike", async (t) => {
    const { client, link } = await workspaceOf(JOBS);
    for (const id of [1, 2, 3]) await client.execute("INSERT INTO jobs (id) VALUES (?)", [id]);
    const page = await open(t, link);
    await settled(page);
    const [[latest], shown] = [await texts(page, "#shown-moment"), new Set()];
    for (const zone of ["Europe/Berlin", "America/New_York", "Asia/Calcutta"]) {
      await page.getByLabel("Times in").selectOption(zone);
      await settled(page);
      await enter(page, "Go to a time", "r3");
      await page.waitForURL(/at=r3/);
      const [printed] = await texts(page, "#shown-moment");
      shown.add(printed);
      await enter(page, "Go to a time", printed);
      await page.waitForURL(/at=20/);
      assert.equal((await rows(page)).length, 2, printed);
      assert.deepEqual(await texts(page, "#shown-moment"), [printed]);
    }
    assert.equal(shown.add(latest).size, 4);
  });

  test("finds a workspace by the middle of its name, and Enter opens the one match", async (t) => {
    const { name } = await createDatabase();
    const page = await open(t, "/console");
    await page.getByRole("searchbox").fill(name.slice(-20, -2).toUpperCase());
    await page.waitForFunction(() => document.querySelectorAll("tbody tr").length === 1);
    await page.keyboard.press("Enter");
    await page.getByRole("heading", { name }).waitFor();
  });
});
