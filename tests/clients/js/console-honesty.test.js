// The console says what a restore takes, what lies beyond a page, and what a search or a number is.

import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { closeBrowser, enter, open, rows, settled, texts, workspaceOf } from "./browser.js";
import { manage, now } from "./cluster.js";

/** @import {Page} from "playwright-core" */

const JOBS = "CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT)";

/** @param {Page} page */
async function confirm(page) {
  for (const name of ["Restore…", "Restore"]) {
    await page.getByRole("button", { name, exact: true }).click();
  }
}

/** A workspace whose two jobs were deleted after the moment `good`. */
async function emptied() {
  const workspace = await workspaceOf(JOBS);
  await workspace.client.execute("INSERT INTO jobs VALUES (1, 'Pump'), (2, 'Valve')");
  const good = await workspace.mark();
  await workspace.client.execute("DELETE FROM jobs");
  return { ...workspace, good };
}

describe("the console", { concurrency: 2 }, () => {
  after(closeBrowser);

  test("says that undoing a restore takes later writes too", async (t) => {
    const { client, link, good } = await emptied();
    const page = await open(t, `${link}?at=${good}&tab=restore&deleted=1`);
    await confirm(page);
    await page.getByText("Preview undoing this").click();
    assert.deepEqual(await texts(page, "main .notice"), []);
    await client.execute("INSERT INTO jobs VALUES (3, 'Seal')");
    await page.reload();
    assert.match((await texts(page, "main .notice")).join(), /undoes all later writes to jobs/);
  });

  test("shows a restore's result and its undo to a user who went back meanwhile", async (t) => {
    const { link, good } = await emptied();
    const page = await open(t, `${link}?at=${good}`);
    await page.getByRole("link", { name: "Restore", exact: true }).click();
    await settled(page);
    /** @type {Promise<import("playwright-core").Route>} */
    const held = new Promise((resolve) => void page.route("**/restore", resolve, { times: 1 }));
    await confirm(page);
    const restore = await held;
    await page.goBack();
    await page.getByLabel("Find rows").waitFor();
    await restore.continue();
    await page.getByRole("dialog").getByText("was undone, by record").waitFor();
    await page.getByText("Preview undoing this").click();
    await page.getByText("Preview of a restore").waitFor();
    assert.equal(await page.getByRole("dialog").count(), 0);
  });

  test("says that a release is left out, and how far a withdrawn one got", async (t) => {
    const { app, client, publish, mark, link } = await workspaceOf(JOBS);
    await client.execute("INSERT INTO jobs VALUES (1, 'Pump')");
    const good = await mark();
    await publish("UPDATE jobs SET title = ''");
    await client.execute("INSERT INTO jobs VALUES (2, 'Valve')");
    const page = await open(t, `${link}?at=${good}&tab=restore&without=2`);
    assert.deepEqual(await texts(page, "main .notice strong"), [
      "What release v2 did to rows is left out",
    ]);
    await manage("POST", `/v1/apps/${app}/rollout`, { withdraw: true });
    const overview = await open(t, "/console/overview");
    const notice = overview.locator(".notice", { hasText: app });
    assert.match(await notice.innerText(), /It changed 1 row before that/);
  });

  test("says at a past moment that Activity has newer records", async (t) => {
    const { link, good } = await emptied();
    const page = await open(t, `${link}?at=${good}&tab=activity`);
    await page.getByText("Show the newest").click();
    assert.equal((await texts(page, ".effects"))[0], "jobs 2 deleted id = 1, 2");
    assert.equal(await page.getByText("There are newer records").count(), 0);
  });

  test("finds a number however it is spelled", async (t) => {
    const { client, link } = await workspaceOf("CREATE TABLE bills (total DECIMAL(10, 2))");
    await client.execute("INSERT INTO bills VALUES (120.50), (7.00), (3)");
    const page = await open(t, link);
    await settled(page);
    await enter(page, "Find rows", "120.50");
    assert.deepEqual(await rows(page), [["120.5"]]);
    await enter(page, "Find rows", "7.00");
    assert.deepEqual(await rows(page), [["7"]]);
  });

  test("keeps every digit in a browser whose JSON.parse gives no source text", async (t) => {
    const { app, client } = await workspaceOf(JOBS);
    await client.execute(`INSERT INTO jobs VALUES (9007199254740993, 'a "7" \\')`);
    const link = `/console/query?app=${app}&sql=SELECT id, title FROM jobs&at=${await now()}`;
    const page = await open(t, link, { admin: true });
    await page.addInitScript(() => {
      const { parse } = JSON;
      JSON.parse = (text, revive) =>
        parse(text, function (key, value) {
          return revive ? revive.call(this, key, value) : value;
        });
    });
    await page.reload();
    assert.deepEqual(await rows(page), [["9007199254740993", 'a "7" \\']]);
  });
});
