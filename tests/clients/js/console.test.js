// The web console in headless Chromium, used as support staff and analysts would use it.

import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { ORIGIN, closeBrowser, download, enter, open, rows } from "./browser.js";
import { createDatabase, manage, now, regions } from "./cluster.js";

const MARKUP = `<img src=x onerror="document.title='run'">`;
const FORMULA = "=1+1";
const BIG_ID = "9007199254740993";

/** A workspace whose jobs were damaged after `good`, with a release and a move since. */
async function damagedWorkspace() {
  // The overview shows the first apps by name, and other tests make more.
  const app = `alpha-${crypto.randomUUID()}`;
  const publish = (/** @type {number} */ version, /** @type {string} */ sql) =>
    manage("PUT", `/v1/apps/${app}/versions/${version}`, { sql });
  await publish(1, "CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT, hours)");
  const db = await createDatabase(app);
  const client = createClient(db);
  const sql = `INSERT INTO jobs VALUES (1, ?, '7'), (2, ?, -2), (${BIG_ID}, 'Boiler', 1.0)`;
  await client.execute(sql, [MARKUP, FORMULA]);
  const good = await now();
  await publish(2, "ALTER TABLE jobs ADD urgent");
  await client.execute(`UPDATE jobs SET title = 'Pump' WHERE id = ${BIG_ID}`);
  await manage("POST", `/v1/databases/${db.name}/move`, { region: (await regions())[1] });
  await client.execute("DELETE FROM jobs WHERE id = 2");
  await manage("GET", `/v1/history/${db.name}/timeline?to=now`);
  return { app, name: db.name, client, good };
}

describe("console", () => {
  /** @type {Awaited<ReturnType<typeof damagedWorkspace>>} */
  let workspace;
  before(async () => (workspace = await damagedWorkspace()));
  after(closeBrowser);

  const then = [
    ["1", MARKUP, "7"],
    ["2", FORMULA, "-2"],
    [BIG_ID, "Boiler", "1.0"],
  ];
  const latest = [
    ["1", MARKUP, "7", "NULL"],
    [BIG_ID, "Pump", "1.0", "NULL"],
  ];

  test("finds a workspace, and shows it at a typed local time", async (t) => {
    const page = await open(t, "/");
    await page.getByRole("searchbox").fill(workspace.name.slice(0, 12));
    await page.getByRole("link", { name: workspace.name }).click();
    assert.deepEqual(await rows(page), latest);
    assert.ok(new URL(page.url()).searchParams.has("at"), "the link is pinned");

    const good = new Date(workspace.good);
    const local = (/** @type {Intl.DateTimeFormatOptions} */ options) =>
      good.toLocaleString("en-GB", { timeZone: "Europe/Berlin", ...options });
    const clock = local({ timeStyle: "medium" });
    await enter(
      page,
      "Go to a time",
      `${local({ weekday: "long" })} ${clock}${workspace.good.slice(19, 23)}`,
    );
    await page.waitForURL((url) => Date.parse(url.searchParams.get("at") ?? "") === good.getTime());
    assert.deepEqual(await rows(page), then);
    assert.match(
      await page.locator("#shown-moment").innerText(),
      RegExp(`${clock}(\\.\\d{3})? CES?T$`),
    );
    assert.equal(await page.locator("main img").count(), 0);
    assert.deepEqual(await rows(await open(t, page.url())), then, "a pasted link shows the same");

    await enter(page, "Go to a time", "2026-10-25 02:30");
    assert.match(await page.getByRole("alert").innerText(), /00:30:00Z.*01:30:00Z/);
  });

  test("drags along the timeline, and steps through its records", async (t) => {
    const page = await open(t, `/console/db/${workspace.name}?at=${workspace.good}`);
    const labels = await page.locator(".marker").evaluateAll((all) => all.map((a) => a.ariaLabel));
    assert.match(labels.join(), /^Created in .*,Upgraded to v2,Moved to /);
    const box = await page.getByLabel("Timeline").boundingBox();
    assert.ok(box);
    await page.mouse.move(box.x + box.width / 2, box.y + 30);
    await page.mouse.down();
    await page.mouse.move(box.x + box.width + 5, box.y + 30);
    await page.mouse.up();
    assert.deepEqual(await rows(page), latest);
    await page.getByText("Earlier").click();
    assert.equal((await rows(page)).length, 3);
    await page.getByText("Later").click();
    await page.getByText("the latest").waitFor();
    assert.deepEqual(await rows(page), latest);
  });

  test("sorts, searches, and downloads text that no spreadsheet will run", async (t) => {
    const page = await open(t, `/console/db/${workspace.name}?at=${workspace.good}`);
    const csv = await download(page, "Download CSV");
    assert.ok(csv.includes(`\r\n2,"'${FORMULA}",-2\r\n${BIG_ID},"Boiler",1.0\r\n`), csv);
    assert.match(await download(page, "Download SQLite file"), /^SQLite format 3/);
    await page.getByRole("link", { name: "hours" }).click();
    assert.deepEqual(await rows(page), [then[1], then[2], then[0]]);
    await enter(page, "Find rows", "BOIL");
    assert.deepEqual(await rows(page), [then[2]]);
  });

  test("shows what changed cell by cell, and a row's history", async (t) => {
    const page = await open(t, `/console/db/${workspace.name}?at=${workspace.good}`);
    await page.getByRole("link", { name: "Changes" }).click();
    await page.getByText("Column jobs.urgent was added").waitFor();
    assert.deepEqual(await page.locator("del, ins").allTextContents(), ["Boiler", "Pump"]);
    assert.match(await page.locator("tr.delete").innerText(), /=1\+1/);
    await page.locator("tr.update").getByText("History").click();
    await page.getByText(`jobs where id = ${BIG_ID}`).waitFor();
    const steps = await page.locator(".history li > .chips > :first-child").allTextContents();
    assert.deepEqual(steps, ["Changed", "Added"]);
    await page.getByRole("link", { name: "Activity" }).click();
    await page.getByText("What changed").first().click();
    await page.getByText("1 deleted").waitFor();
  });

  test("opens a deleted workspace, and keeps two tables of one name apart", async (t) => {
    const db = await createDatabase();
    const client = createClient(db);
    await client.executeMultiple("CREATE TABLE t (v); INSERT INTO t VALUES ('first')");
    const then = await now();
    await client.executeMultiple(
      "DROP TABLE t; CREATE TABLE t (v); INSERT INTO t VALUES ('second')",
    );
    await manage("GET", `/v1/history/${db.name}/timeline?to=now`);
    await manage("DELETE", `/v1/databases/${db.name}`);
    await assert.rejects(
      manage("GET", `/v1/history/${db.name}/timeline?to=${await now()}`),
      /deleted/,
    );
    const page = await open(t, `/console/db/${db.name}?at=${then}`);
    await page.getByText("Deleted", { exact: true }).first().waitFor();
    await page.getByRole("link", { name: "History" }).click();
    await page.getByText("t where rowid = 1").waitFor();
    assert.deepEqual(await page.locator("dd").allTextContents(), ["first"]);
  });

  test("restores only what was previewed, and can undo it", async (t) => {
    const { name, client, good } = await damagedWorkspace();
    const titles = async () =>
      (await client.execute("SELECT title FROM jobs")).rows.map((row) => row[0]);
    const page = await open(t, `/console/db/${name}?at=${good}&tab=restore`);
    const confirm = async () => {
      await page.getByText("Restore…").click();
      await page.getByRole("dialog").getByRole("button", { name: "Restore", exact: true }).click();
    };
    await client.execute("INSERT INTO jobs (id, title) VALUES (3, 'Unseen')");
    await confirm();
    assert.match(await page.getByRole("alert").innerText(), /written to since the preview/);
    const damaged = [MARKUP, "Unseen", "Pump"];
    assert.deepEqual(await titles(), damaged);

    await page.reload();
    await confirm();
    await page.getByText("Preview undoing this").waitFor();
    assert.deepEqual(await titles(), [MARKUP, FORMULA, "Boiler"]);
    await page.getByText("Preview undoing this").click();
    await confirm();
    await page.getByText("Preview undoing this").waitFor();
    assert.deepEqual(await titles(), damaged);
  });

  test("lets an analyst query at any moment, and see nothing else", async (t) => {
    const page = await open(t, "/console", { lake: workspace.app });
    await page.getByLabel("SQL").fill("SELECT id, title FROM jobs ORDER BY id");
    await page.getByText("Run", { exact: true }).click();
    assert.deepEqual(await rows(page), [
      ["1", MARKUP],
      [BIG_ID, "Pump"],
    ]);
    assert.match(page.url(), /at=\d+/);
    await enter(page, "Snapshot or time", workspace.good);
    await page.getByText("3 rows").waitFor();
    assert.match(await download(page, "Download CSV"), /2,"'=1\+1"/);
    await page.goto(`${ORIGIN}/console/db/${workspace.name}`);
    assert.match(await page.getByRole("alert").innerText(), /FORBIDDEN/);
  });

  test("lists the busiest and slowest databases and statements", async (t) => {
    const page = await open(t, "/console/top");
    const statements = page.locator(".card", { hasText: "Slowest statements" });
    assert.doesNotMatch(await statements.locator("code").first().innerText(), /'/);
    const link = page.locator(".card", { hasText: "Busiest databases" }).getByRole("link").first();
    const name = await link.innerText();
    await link.click();
    assert.ok(page.url().endsWith(`/console/db/${name}`));
  });

  test("gives an overview of regions and rollouts", async (t) => {
    const page = await open(t, "/console/overview");
    for (const region of await regions())
      await page.getByText(`${region}-3`, { exact: true }).waitFor();
    const rollout = page.locator(".card", { hasText: `Rollout of ${workspace.app}` });
    assert.match(await rollout.locator("tbody tr").first().innerText(), /^v2\s+1\s/);
  });

  test("shows how far a staged release has got", async (t) => {
    const app = `alpha-${crypto.randomUUID()}`;
    await manage("PUT", `/v1/apps/${app}/versions/1`, {
      sql: "CREATE TABLE jobs (title)",
    });
    const [staged] = [await createDatabase(app), await createDatabase(app)];
    const release = {
      sql: "INSERT INTO jobs VALUES ('Seed')",
      stage: { databases: [staged.name] },
    };
    await manage("PUT", `/v1/apps/${app}/versions/2`, release);
    await createClient(staged).execute("SELECT 1");
    await manage("POST", `/v1/apps/${app}/rollout`, { pause: true });
    const page = await open(t, "/console/overview");
    const text = await page.locator(".card", { hasText: `Rollout of ${app}` }).innerText();
    assert.match(text, /v2 is paused/);
    assert.ok(text.includes(`${staged.name}. It is on 1 of 2 databases, and has changed 1 row.`));
  });
});
