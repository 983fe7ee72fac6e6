// Pages of the console that could leave their reader with a wrong idea.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, describe, test } from "node:test";
import { promisify } from "node:util";
import { closeBrowser, download, open, rows, settled, texts, workspaceOf } from "./browser.js";
import { manage, regions } from "./cluster.js";

const JOBS = "CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT)";

/** @param {string[]} words */
const cli = (...words) => promisify(execFile)(String(process.env.TIDEWATER), words);

/** @param {string} name Its newest state, once the lake has that. */
const newest = async (name) => (await manage("GET", `/v1/history/${name}/timeline?to=now`)).to;

after(closeBrowser);

describe("the console", { concurrency: 2 }, () => {
  test("says which upgrade was undone, and how to mend a withdrawn one", async (t) => {
    const { app, name, client, publish, link } = await workspaceOf(JOBS);
    await client.execute("INSERT INTO jobs VALUES (1, 'Pump')");
    await publish("UPDATE jobs SET title = ''");
    await client.execute("INSERT INTO jobs VALUES (2, 'Valve')");
    await manage("POST", `/v1/apps/${app}/rollout`, { withdraw: true });
    const overview = await open(t, "/console/overview");
    await overview.getByText(`tidewater db restore --app ${app} --undo-upgrade 2`).waitFor();
    await manage("POST", `/v1/history/${name}/restore`, { undo_upgrade: 2 });
    const page = await open(t, `${link}?tab=activity`);
    assert.match((await texts(page, ".effects")).join(), /Restore to undo the upgrade to v2, by /);
  });

  test("runs a query at a typed snapshot, and at a link's moment in words", async (t) => {
    const { app, name, client } = await workspaceOf(JOBS);
    await client.execute("INSERT INTO jobs VALUES (1, '+44 1')");
    await newest(name);
    const { snapshot } = await manage("GET", "/v1/lake");
    await client.execute("UPDATE jobs SET title = 'Valve'");
    await newest(name);
    const page = await open(t, `/console/query?app=${app}&sql=SELECT title FROM jobs&at=now`, {
      admin: true,
    });
    assert.deepEqual(await rows(page), [["Valve"]]);
    assert.doesNotMatch(await page.locator("main").innerText(), /Invalid Date/);
    await page.getByLabel("Snapshot or time").fill(String(snapshot));
    await page.getByText("Run", { exact: true }).click();
    await page.getByText(`at snapshot ${snapshot}, in`).waitFor();
    assert.deepEqual(await rows(page), [["+44 1"]]);
  });

  test("says when a download has guarded some text", async (t) => {
    const { client, link } = await workspaceOf(JOBS);
    await client.execute("INSERT INTO jobs VALUES (1, '+44 1')");
    const page = await open(t, link);
    await page.getByText("Download CSV").click();
    await page.getByText("The file has a ' before it").waitFor();
  });

  test("shows nothing of a namesake under an erased database's link", async (t) => {
    const { name, link } = await workspaceOf(JOBS);
    const { moment } = await newest(name);
    await cli("db", "erase", name, "--yes");
    await cli("db", "create", name, "--region", (await regions())[0]);
    const page = await open(t, `${link}?at=${moment}`);
    await page.getByText("Another database has this name now").waitFor();
    assert.doesNotMatch(await page.locator("main").innerText(), /Later|Now in/);
  });

  test("links the two parts of a row's history if its key was converted", async (t) => {
    const { client, publish, mark, link } = await workspaceOf(
      "CREATE TABLE jobs (code TEXT PRIMARY KEY, title TEXT)",
    );
    await client.execute("INSERT INTO jobs VALUES ('007', 'Pump'), ('8', 'Other')");
    const before = await mark();
    await publish("ALTER TABLE jobs ALTER COLUMN code TO code INT");
    await publish("UPDATE jobs SET code = CAST(code AS INTEGER) WHERE typeof(code) = 'text'");
    await client.execute("UPDATE jobs SET title = 'Valve' WHERE title = 'Pump'");
    const page = await open(t, `${link}?at=${before}&tab=row&table=jobs&key=["007"]`);
    await page.getByText("Its later history").click();
    await page.getByText("Valve").waitFor();
    await page.getByText("Its earlier history").click();
    await page.getByText("jobs where code = 007").waitFor();
  });

  test("says how to undo the restore of a dropped table, and offers no wider restore", async (t) => {
    const { client, mark, link } = await workspaceOf(JOBS);
    await client.executeMultiple("CREATE TABLE mine(a); INSERT INTO mine VALUES ('Pump')");
    const before = await mark();
    await client.execute("DROP TABLE mine");
    const page = await open(t, `${link}?at=${before}&tab=restore&only=mine`);
    for (const name of ["Restore…", "Restore"]) {
      await page.getByRole("button", { name, exact: true }).click();
    }
    await page.getByText("To undo this, drop the table again.").waitFor();
    assert.equal(await page.getByText("Preview undoing this").count(), 0);
  });

  test("previews the cells of a dropped table that older clients write", async (t) => {
    const { name, publish, mark, link } = await workspaceOf(`${JOBS}; CREATE TABLE vans(plate)`);
    const before = await mark();
    await publish("DROP TABLE vans");
    await cli("sql", name, "--schema", "1", "INSERT INTO vans VALUES ('B-1')");
    const page = await open(t, `${link}?at=${before}&tab=restore`);
    assert.deepEqual((await rows(page)).flat(), ["B-1"]);
    assert.ok((await texts(page, "th")).includes("plate"));
  });
});

test("the overview puts a held rollout first among many, and says that it must be resumed", async (t) => {
  const last = "zz-last";
  for (const app of [...Array.from({ length: 13 }, (_, n) => `many-${n}`), last]) {
    await manage("PUT", `/v1/apps/${app}/versions/1`, { sql: JOBS });
  }
  await cli("db", "create", last, "--app", last, "--region", (await regions())[0]);
  await cli("sql", last, "INSERT INTO jobs VALUES (1, 'Twin'), (2, 'Twin')");
  const sql = "CREATE UNIQUE INDEX titles ON jobs (title)";
  await manage("PUT", `/v1/apps/${last}/versions/2`, { sql, stage: { databases: [last] } });
  const page = await open(t, "/console/overview");
  await settled(page);
  const first = page.locator(".rollouts .card").first();
  await first.getByText("only once the rollout is resumed").waitFor();
  assert.match(await first.innerText(), /Rollout of zz-last[^]*schema rollout zz-last --to/);
});

test("the overview's heading names a stopped rollout", async (t) => {
  const { app, name, client } = await workspaceOf(JOBS);
  await client.execute("INSERT INTO jobs VALUES (1, 'Twin'), (2, 'Twin')");
  const sql = "CREATE UNIQUE INDEX titles ON jobs (title)";
  await manage("PUT", `/v1/apps/${app}/versions/2`, { sql, stage: { databases: [name] } });
  const heading = (await open(t, "/console/overview")).locator(".heading");
  await heading.getByText("stopped rollout").waitFor();
  assert.doesNotMatch(await heading.innerText(), /Healthy/);
});

test("Activity calls no record the latest while the lake is behind", async (t) => {
  const { name, client, link } = await workspaceOf(JOBS);
  await client.execute("INSERT INTO jobs VALUES (1, 'Pump')");
  const { moment } = await newest(name);
  const page = await open(t, `${link}?tab=activity&at=${moment}`);
  await page.getByText("the latest").waitFor();
  for (const [status, code] of Object.entries({ 425: "NOT_YET", 404: "NOT_FOUND" })) {
    const json = { code, message: "the lake lacks a write, or the deletion" };
    const waitsForNow = (/** @type {URL} */ url) => url.searchParams.get("to") === "now";
    await page.route(waitsForNow, (route) => route.fulfill({ status: Number(status), json }));
    await page.reload();
    await page.getByText("The newest writes may be missing here").waitFor();
    assert.doesNotMatch(await page.locator("main").innerText(), /the latest/);
  }
});

test("a rollout has no totals while a group is silent", async (t) => {
  const { app, publish } = await workspaceOf(JOBS);
  await publish("ALTER TABLE jobs ADD due");
  const page = await open(t, "/console/overview");
  await page.route("**/v1/apps", (route) => route.fulfill({ json: { apps: [{ name: app }] } }));
  await page.route(`**/v1/apps/${app}`, async (route) => {
    const rollout = { version: 2, state: "staged", upgraded: 55, databases: 112, rows_changed: 7 };
    const silent = { rollout, groups_not_answering: ["9 in far"] };
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), ...silent } });
  });
  await page.reload();
  await page.getByText("It is on at least 55 databases").waitFor();
  assert.doesNotMatch(await page.locator("main").innerText(), /of 112/);
});

test("a link's error names its SQL, if the editor has a draft", async (t) => {
  const { app, name } = await workspaceOf(JOBS);
  await newest(name);
  const page = await open(t, `/console/query?app=${app}`, { lake: app });
  await page.getByLabel("SQL").fill("SELECT 'draft'");
  await page.goto(`${page.url()}&sql=SELECT nothing FROM jobs`);
  await page.getByRole("alert").waitFor();
  assert.equal(await page.getByLabel("SQL").inputValue(), "SELECT 'draft'");
  assert.match((await texts(page, ".notice")).join(), /not been run[^]*SELECT nothing FROM jobs/);
});

test("a CSV of one column has no blank line for a NULL", async (t) => {
  const { app, name } = await workspaceOf(JOBS);
  await newest(name);
  const sql = "SELECT nullif(value, 2) AS n FROM generate_series(1, 3)";
  const page = await open(t, `/console/query?app=${app}&sql=${sql}`, { lake: app });
  assert.match(await download(page, "Download CSV"), /"n"\r\n1\r\n""\r\n3\r\n$/);
});
