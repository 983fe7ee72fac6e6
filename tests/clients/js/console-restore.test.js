// The console's restores do what their previews show, and say truly how they ended.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { closeBrowser, open, rows, settled, texts, workspaceOf } from "./browser.js";

/** @import {Page} from "playwright-core" */

const JOBS = "CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT)";

/** @type {(page: Page, name: string) => Promise<void>} */
function press(page, name) {
  return page.getByRole("button", { name, exact: true }).click();
}

/** @param {Page} page */
async function confirm(page) {
  await press(page, "Restore…");
  await press(page, "Restore");
}

/** A workspace whose one job was deleted after the moment whose preview `link` opens. */
async function emptied() {
  const workspace = await workspaceOf(JOBS);
  const { client, mark, link } = workspace;
  await client.execute("INSERT INTO jobs VALUES (1, 'Pump')");
  const good = await mark();
  await client.execute("DELETE FROM jobs");
  const titles = async () =>
    (await client.execute("SELECT title FROM jobs")).rows.map((row) => row[0]);
  return { ...workspace, titles, link: `${link}?at=${good}&tab=restore` };
}

describe("the console's restore", { concurrency: 2 }, () => {
  after(closeBrowser);

  test("is marked in Activity and History, with who made it", async (t) => {
    const { link } = await emptied();
    const page = await open(t, link, { support: true, name: "maria" });
    await confirm(page);
    await page.getByText("See it now").click();
    await settled(page);
    await page.getByRole("link", { name: "Activity" }).click();
    assert.deepEqual((await texts(page, ".effects")).slice(0, 2), [
      "Restore to r2, by maria jobs 1 added id = 1",
      "jobs 1 deleted id = 1",
    ]);
    await page.getByRole("link", { name: "Tables" }).click();
    await page.getByRole("link", { name: "History" }).click();
    await page.getByText("Restored by maria").waitFor();
  });

  test("pairs a renamed column with itself, before and after", async (t) => {
    const { client, mark, link } = await workspaceOf(JOBS);
    await client.executeMultiple(`CREATE TABLE people(id INTEGER PRIMARY KEY, phone TEXT);
      INSERT INTO people VALUES (1, 'one'), (2, 'two'), (3, 'three')`);
    const good = await mark();
    await client.executeMultiple(`DELETE FROM people WHERE id = 1;
      ALTER TABLE people RENAME phone TO mobile; UPDATE people SET mobile = 'new' WHERE id = 2`);
    const page = await open(t, `${link}?at=${good}&tab=restore`);
    assert.deepEqual((await rows(page)).slice(1), [
      ["2", "new", "two"],
      ["1", "one"],
    ]);
    assert.deepEqual(await texts(page, "main .notice"), [
      "The restore renames people.mobile to phone",
    ]);
    await confirm(page);
    await page.getByText("See it now").click();
    await settled(page);
    await page.getByRole("link", { name: "Activity" }).click();
    const [restore] = await texts(page, ".effects");
    assert.match(
      restore,
      /Schema Column people.mobile was renamed to phone people 1 added 1 changed/,
    );
    await page.goto(`${page.url().split("?")[0]}?tab=row&table=people&key=[3]`);
    assert.deepEqual(await texts(page, ".history dl"), ["id 3 phone three"]);
  });

  test("shows the values of a column that it drops", async (t) => {
    const { client, mark, link } = await workspaceOf(JOBS);
    await client.executeMultiple("CREATE TABLE people(name); INSERT INTO people VALUES ('Ann')");
    const good = await mark();
    await client.executeMultiple("ALTER TABLE people ADD note; UPDATE people SET note = 'owes'");
    const page = await open(t, `${link}?at=${good}&tab=restore`);
    assert.deepEqual((await rows(page)).slice(1), [["Ann", "owes", "NULL"]]);
    assert.deepEqual(await texts(page, "main .notice"), [
      "The restore drops people.note, with its values",
    ]);
    assert.ok((await texts(page, "th")).includes("note (dropped)"));
  });

  test("refuses rows whose parents stay deleted, and keeps its controls", async (t) => {
    const { client, mark, link } =
      await workspaceOf(`CREATE TABLE customers(id INTEGER PRIMARY KEY);
      CREATE TABLE jobs(customer REFERENCES customers ON DELETE CASCADE)`);
    await client.executeMultiple("INSERT INTO customers VALUES (1); INSERT INTO jobs VALUES (1)");
    const good = await mark();
    await client.execute("DELETE FROM customers");
    const page = await open(t, `${link}?at=${good}&tab=restore&deleted=1&only=jobs`);
    assert.match(
      (await texts(page, "main [role=alert]"))[0],
      /rows of customers that are still deleted/i,
    );
    await page.getByLabel("Tables to restore").selectOption("");
    await confirm(page);
    await page.getByText("See it now").waitFor();
    assert.equal((await client.execute("SELECT * FROM jobs")).rows.length, 1);
  });

  test("stops when it is cancelled", async (t) => {
    const { client, titles, link } = await emptied();
    const page = await open(t, link);
    await settled(page);
    // The restore has to wait for this transaction, so it can't be over before the cancel.
    const blocker = await client.transaction("write");
    await blocker.execute("INSERT INTO jobs VALUES (2, 'Held')");
    const ended = page.waitForResponse((reply) => /"id"/.test(reply.request().postData() ?? ""));
    await confirm(page);
    await press(page, "Cancel");
    await page.getByText("is unchanged").waitFor();
    blocker.close();
    await ended;
    assert.deepEqual(await titles(), []);
    await press(page, "Close");
    await page.getByRole("link", { name: "Restore", exact: true }).click();
    assert.deepEqual(await texts(page, "[role=status]"), []);
  });

  test("says so when the cancel came too late, and claims nothing afterwards", async (t) => {
    const { client, titles, link } = await emptied();
    const page = await open(t, link);
    await settled(page);
    const made = new Promise((resolve) =>
      page.route("**/restore", (route) => route.fetch().then(resolve), { times: 1 }),
    );
    await confirm(page);
    await made;
    await press(page, "Cancel");
    await page.getByText("It was too late to cancel").waitFor();
    assert.deepEqual(await titles(), ["Pump"]);
    await client.execute("DELETE FROM jobs");
    await page.getByRole("link", { name: "Restore", exact: true }).click();
    await page.getByText("Restore…").waitFor();
    assert.deepEqual(await texts(page, "[role=status]"), []);
  });

  test("keeps added and deleted apart when it shows more", async (t) => {
    const { client, mark, link } = await workspaceOf(JOBS);
    await client.execute(`WITH RECURSIVE n(i) AS (SELECT 1 UNION SELECT i + 1 FROM n LIMIT 150)
      INSERT INTO jobs SELECT i, 'Lost' FROM n`);
    const good = await mark();
    await client.execute("DELETE FROM jobs");
    await client.execute("INSERT INTO jobs VALUES (200, 'Since')");
    const page = await open(t, `${link}?at=${good}&tab=restore`);
    await page.getByText("Show more").click();
    assert.equal((await texts(page, "tr.insert")).length, 150);
    assert.deepEqual(await texts(page, "tr.delete"), ["Deleted 200 Since History"]);

    await page.getByLabel("Changes to undo").selectOption("Only bring back deleted rows");
    assert.deepEqual(await texts(page, "tr.delete"), []);
    await confirm(page);
    await page.getByText("See it now").waitFor();
    assert.equal((await client.execute("SELECT * FROM jobs")).rows.length, 151);
  });

  test("previews the values that it writes after a migration", async (t) => {
    const { publish, titles, link } = await emptied();
    await publish("UPDATE jobs SET title = upper(title); ALTER TABLE jobs ADD crew DEFAULT 'A'");
    assert.deepEqual(await titles(), []);
    const page = await open(t, link);
    for (const [choice, title] of [
      ["without", "Pump"],
      ["with", "PUMP"],
    ]) {
      await page.getByLabel("Release v2").selectOption(choice);
      assert.deepEqual((await rows(page)).at(-1), ["1", title, "A"]);
    }
    await confirm(page);
    await page.getByText("See it now").waitFor();
    assert.deepEqual(await titles(), ["PUMP"]);
  });

  test("brings back what a release wiped, once that release is left out", async (t) => {
    const { client, publish, mark, link } = await workspaceOf(JOBS);
    await client.execute("INSERT INTO jobs VALUES (1, 'Pump')");
    const good = await mark();
    await publish("UPDATE jobs SET title = NULL");
    await client.execute("SELECT * FROM jobs");
    const page = await open(t, `${link}?at=${good}&tab=restore`);
    await page.getByText("Release v2 overwrites or deletes").waitFor();
    await page.getByLabel("Release v2").selectOption("without");
    assert.deepEqual(await texts(page, "del, ins"), ["NULL", "Pump"]);
    await confirm(page);
    await page.getByText("See it now").waitFor();
    assert.equal((await client.execute("SELECT title FROM jobs")).rows[0][0], "Pump");
  });

  test("names a release that dropped a column", async (t) => {
    const { client, publish, mark, link } = await workspaceOf(JOBS);
    await client.execute("INSERT INTO jobs VALUES (1, 'Pump')");
    const good = await mark();
    await publish("ALTER TABLE jobs DROP title");
    const page = await open(t, `${link}?at=${good}&tab=restore`);
    await page.getByText("Release v2 dropped jobs.title").waitFor();
    await page.getByText("apart from what was dropped").waitFor();
  });

  test("claims nothing of what its filters pass over, and undoes no more than it did", async (t) => {
    const { client, mark, link } = await workspaceOf(`${JOBS}; CREATE TABLE parts (name)`);
    await client.execute("INSERT INTO jobs VALUES (1, 'Pump')");
    const good = await mark();
    await client.execute("UPDATE jobs SET title = 'Spoilt'");
    const page = await open(t, `${link}?at=${good}&tab=restore&deleted=1`);
    await page.getByText("No row has been deleted since then").waitFor();
    const visit = (/** @type {string} */ query) =>
      page.goto(new URL(`${link}?at=${good}&${query}`, page.url()).href);
    await visit("tab=changes&table=parts");
    await page.getByText("Every row of parts is the same").waitFor();
    await visit("tab=restore&only=parts");
    await page.getByText("parts holds the same rows").waitFor();

    await visit("tab=restore&only=jobs");
    await confirm(page);
    await page.getByText("See it now").waitFor();
    await client.execute("INSERT INTO parts VALUES ('Seal')");
    await page.getByText("Preview undoing this").click();
    assert.deepEqual(await texts(page, "del, ins"), ["Pump", "Spoilt"]);
    assert.deepEqual(await texts(page, "tr.delete"), []);
  });

  test("undoes a restore of two tables in just those", async (t) => {
    const { client, mark, link } = await workspaceOf(`${JOBS}; CREATE TABLE parts (name);
      CREATE TABLE notes (body)`);
    await client.executeMultiple(
      "INSERT INTO jobs VALUES (1, 'Pump'); INSERT INTO parts VALUES (2)",
    );
    const good = await mark();
    await client.executeMultiple("DELETE FROM jobs; DELETE FROM parts");
    const page = await open(t, `${link}?at=${good}&tab=restore&deleted=1`);
    await confirm(page);
    await page.getByText("See it now").waitFor();
    await client.execute("INSERT INTO notes VALUES ('newer')");
    await page.getByText("Preview undoing this").click();
    await confirm(page);
    await page.getByText("Every change in jobs, parts since").and(page.locator("strong")).waitFor();
    const counts = ["jobs", "parts", "notes"].map((it) => `(SELECT count(*) FROM ${it})`);
    const [found] = (await client.execute(`SELECT ${counts.join(" || ")}`)).rows;
    assert.equal(found?.[0], "001");
  });

  test("goes from a bad write to before it, and asks about each doubt", async (t) => {
    const { client, link } = await workspaceOf(`${JOBS}; CREATE TABLE log (title);
      CREATE TRIGGER gone AFTER DELETE ON jobs BEGIN INSERT INTO log VALUES (old.title); END`);
    await client.execute("INSERT INTO jobs VALUES (1, 'Pump')");
    await client.execute("DELETE FROM jobs");
    const page = await open(t, `${link}?tab=changes`);
    await page.getByText("Restore to before this").click();
    await page.getByLabel("Tables to restore").selectOption("jobs");
    await page.getByText("This restore may leave log wrong").waitFor();
    await page.getByRole("link", { name: "Restore log too" }).waitFor();
    assert.ok(await page.getByRole("button", { name: "Restore…" }).isDisabled());
    await page.getByLabel("Accept follows:log").check();
    await confirm(page);
    await page.getByText("See it now").waitFor();
    const { rows } = await client.execute("SELECT title FROM jobs UNION ALL SELECT title FROM log");
    assert.equal(rows.length, 2);
  });

  test("says how many rows it left out, and that later writes stay", async (t) => {
    const { client, mark, link } = await workspaceOf(JOBS);
    await client.execute("INSERT INTO jobs VALUES (1, 'Pump'), (2, 'Valve')");
    const good = await mark();
    await client.execute("DELETE FROM jobs");
    await client.execute("INSERT INTO jobs (title) VALUES ('Roof')");
    const page = await open(t, `${link}?at=${good}&tab=restore&deleted=1`);
    await settled(page);
    await client.execute("INSERT INTO jobs VALUES (9, 'Later')");
    await confirm(page);
    await page.getByText("undoes only what those writes deleted").waitFor();
    await press(page, "Restore anyway");
    await page.getByText(/was undone, by record \d+, except for 1 row that/).waitFor();
  });

  test("works on a workspace that is written all the time", async (t) => {
    const { client, titles, link } = await emptied();
    const page = await open(t, link);
    await settled(page);
    const write = () => client.execute("REPLACE INTO jobs VALUES (2, 'Busy')");
    await write();
    let isBusy = true;
    const writer = (async () => {
      while (isBusy) await Promise.all([write(), sleep(200)]);
    })();
    try {
      await confirm(page);
      await press(page, "Restore anyway");
      await page.getByText("See it now").waitFor();
    } finally {
      isBusy = false;
      await writer;
    }
    assert.equal((await titles())[0], "Pump");
  });
});
