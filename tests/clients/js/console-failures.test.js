// What the console says when nodes, tokens and queries fail. TIDEWATER_DIR is the cluster's folder.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { after, describe, test } from "node:test";
import { ORIGIN, closeBrowser, enter, open, rows, settled, texts, workspaceOf } from "./browser.js";
import { manage, now, regions } from "./cluster.js";

/** @import {AddressInfo, Socket} from "node:net" */

const JOBS = "CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT)";
const ENDLESS = "SELECT sum(value % 7) FROM generate_series(1, 1000000000000)";

/**
 * Another address for the node under test, at which it can hang or stop for one page alone.
 * @param {import("node:test").TestContext} t
 */
async function flakyNode(t) {
  /** @type {Set<Socket>} */
  const sockets = new Set();
  let state = "up";
  const server = createServer((page) => {
    sockets.add(page.on("error", () => {}));
    if (state === "stopped") return page.destroy();
    const { port, hostname } = new URL(ORIGIN);
    const node = connect(Number(port), hostname).on("error", () => page.destroy());
    page.on("data", (bytes) => state === "up" && node.write(bytes));
    page.on("close", () => node.destroy());
    node.pipe(page);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const become = (/** @type {"up" | "hung" | "stopped"} */ next) => {
    if ((state = next) !== "hung") sockets.forEach((socket) => socket.destroy());
  };
  t.after(() => (become("stopped"), server.close()));
  return { url: `http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}`, become };
}

after(closeBrowser);

describe("the console, when something fails", { concurrency: 3 }, () => {
  for (const state of /** @type {const} */ (["hung", "stopped"])) {
    test(`shows old figures as old, offers another node and recovers, if its own is ${state}`, async (t) => {
      const node = await flakyNode(t);
      const page = await open(t, `${node.url}/console/overview`);
      const verdict = (/** @type {string} */ text) => page.locator(".heading").getByText(text);
      await verdict("Healthy").waitFor();
      node.become(state);
      await verdict("Unknown").waitFor();
      await page.getByText("These figures are old").first().waitFor();
      const other = await page.locator("#node-down a").first().getAttribute("href");
      assert.match(String(other), /\/console\/overview$/);
      assert.ok((await fetch(String(other))).ok);
      node.become("up");
      await verdict("Healthy").waitFor();
      await page.locator(".old").first().waitFor({ state: "detached" });
      assert.ok(await page.locator("#node-down").isHidden());
    });
  }

  test("counts failed upgrades with their remedy, and keeps the selection and focus", async (t) => {
    const { app, name, client, publish } = await workspaceOf(JOBS);
    await client.execute("INSERT INTO jobs VALUES (1, 'Twin'), (2, 'Twin')");
    await publish("CREATE UNIQUE INDEX titles ON jobs (title)");
    await client.execute("INSERT INTO jobs VALUES (3, 'Other')").catch(() => {});
    const page = await open(t, "/console/overview");
    const card = page.locator(".card", { hasText: `Rollout of ${app}` });
    await card.getByText("1 failed upgrade").waitFor();
    assert.match(await card.innerText(), /tidewater schema mend DB SQL[^]*UNIQUE/);

    const link = page.getByRole("link", { name });
    await link.focus();
    await link.selectText();
    for (let times = 0; times < 2; times++) await page.waitForResponse(`**/v1/apps/${app}`);
    const held = () => [String(getSelection()), document.activeElement?.textContent];
    assert.deepEqual(await page.evaluate(held), [name, name]);
  });

  test("asks for a new token when a search finds that the old one has expired", async (t) => {
    const page = await open(t, "/console");
    await settled(page);
    const { token } = await manage("POST", "/v1/tokens", { support: true, expires: "1s" });
    const headers = { authorization: `Bearer ${token}` };
    while ((await fetch(`${ORIGIN}/v1/apps`, { headers })).ok) await page.waitForTimeout(200);
    await page.evaluate((token) => localStorage.setItem("tidewater.token", token), token);
    await page.getByRole("searchbox").fill("acme");
    await page.getByRole("heading", { name: "Sign in" }).waitFor();
    assert.match(await page.getByRole("alert").innerText(), /expired/);
  });

  test("cancels a query, and loses no typed SQL", async (t) => {
    const [one, other] = [await workspaceOf(JOBS), await workspaceOf(JOBS)];
    await manage("GET", `/v1/history/${other.name}/timeline?to=now`);
    const page = await open(t, `/console/query?app=${one.app}`, { admin: true });
    const editor = page.getByLabel("SQL");
    await editor.fill(ENDLESS);
    await page.getByText("Run", { exact: true }).click();
    await editor.fill("SELECT 7");
    const dropped = page.waitForEvent("requestfailed", (it) => !!it.postData()?.includes(ENDLESS));
    await page.getByRole("button", { name: "Cancel" }).click();
    await Promise.all([dropped, page.getByText("The query was cancelled").waitFor()]);
    assert.equal(await editor.inputValue(), "SELECT 7");
    await page.getByText("Run", { exact: true }).click();
    assert.deepEqual(await rows(page), [["7"]]);
    await page.getByLabel("App").selectOption(other.app);
    assert.deepEqual(await rows(page), []);
    await page.reload();
    assert.equal(await editor.inputValue(), "SELECT 7");
  });

  test("gives the cause of an error late in a result, and says when a snapshot is old", async (t) => {
    const { app, name, client } = await workspaceOf(JOBS);
    await manage("GET", `/v1/history/${name}/timeline?to=now`);
    const page = await open(t, "/console", { lake: app });
    const late = "SELECT repeat('x', 50), 1 / (400000 - value) FROM generate_series(1, 400000)";
    await page.getByLabel("SQL").fill(late);
    await page.getByText("Run", { exact: true }).click();
    assert.match(await page.getByRole("alert").innerText(), /by zero/i);

    await page.getByText("This snapshot is from").waitFor();
    await client.execute("INSERT INTO jobs VALUES (1, 'Later')");
    await page.clock.setSystemTime(Date.now() + 5 * 60_000);
    await page.getByText(/This snapshot is old.* 5 minutes ago/).waitFor();
    await manage("GET", `/v1/history/${name}/timeline?to=now`);
    await page.getByLabel("SQL").fill("SELECT title FROM jobs");
    await page.getByText("Run", { exact: true }).click();
    assert.deepEqual(await rows(page), []);
    await page.getByLabel("SQL").fill("SELECT 'not run'");
    await page.getByText("Run on the newest").click();
    assert.deepEqual(await rows(page), [["Later"]]);
    assert.equal(await page.getByLabel("SQL").inputValue(), "SELECT 'not run'");
  });

  test("names a query's own moment, and says when its snapshot lacks a region's writes", async (t) => {
    const { app, name } = await workspaceOf(JOBS);
    await manage("GET", `/v1/history/${name}/timeline?to=now`);
    const at = await now();
    const page = await open(t, `/console/query?app=${app}&sql=SELECT+1&at=${at}`, { lake: app });
    assert.match((await texts(page, ".card .hint")).join(), /at \w{3} \d+ \w+ \d{4}, [^]* ms/);

    await page.route("**/v1/lake", async (route) => {
      const lake = await (await route.fetch()).json();
      const complete = new Date(Date.parse(lake.complete_to) - 3_600_000).toISOString();
      const lag = lake.lag_seconds + 3600;
      await route.fulfill({ json: { ...lake, complete_to: complete, lag_seconds: lag } });
    });
    await page.clock.setSystemTime(Date.now() + 86_400_000);
    await page.goto(`${ORIGIN}/console/query?app=${app}&sql=SELECT+1`);
    await page
      .getByText(/(seconds?|minutes?) ago\. .* some region's since .* may not be/)
      .waitFor();
  });

  test("shows a NaN as one, and not as NULL", async (t) => {
    const { app, name } = await workspaceOf(JOBS);
    await manage("GET", `/v1/history/${name}/timeline?to=now`);
    const sql = encodeURIComponent("SELECT CAST('NaN' AS DOUBLE)");
    const page = await open(t, `/console/query?app=${app}&sql=${sql}`, { lake: app });
    assert.deepEqual(await texts(page, "td .value"), ["NaN"]);
  });

  test("counts no regions without the catalog, and calls no version unused", async (t) => {
    const { app } = await workspaceOf(JOBS);
    const page = await open(t, "/console/overview");
    const card = page.locator(".card", { hasText: `Rollout of ${app}` });
    await page.route("**/v1/status", async (route) => {
      const status = await (await route.fetch()).json();
      await route.fulfill({ json: { ...status, regions: [], groups: [] } });
    });
    await page.route("**/v1/apps", (route) => route.fulfill({ json: { apps: [{ name: app }] } }));
    await page.route(`**/v1/apps/${app}`, async (route) => {
      const rollout = await (await route.fetch()).json();
      const versions = [{ ...rollout.versions[0], last_used: null }];
      await route.fulfill({ json: { ...rollout, versions } });
    });
    await page.reload();
    assert.equal(await card.locator("td").last().innerText(), "Unknown");
    assert.equal((await texts(page, ".figure"))[1].trim(), "Requests a second Unknown");
  });

  test("keeps a tab's own zone, and no typed SQL after signing out", async (t) => {
    const { app, name } = await workspaceOf(JOBS);
    await manage("GET", `/v1/history/${name}/timeline?to=now`);
    const page = await open(t, `/console/query?app=${app}`, { lake: app });
    await page.evaluate(() => localStorage.setItem("tidewater.zone", "Asia/Tokyo"));
    const asked = page.waitForRequest("**/console/moment*");
    await enter(page, "Snapshot or time", "now");
    assert.match(decodeURIComponent((await asked).url()), /zone=Europe\/Berlin/);
    await page.waitForURL(/at=20/);
    await settled(page);

    await page.getByLabel("SQL").fill("SELECT 'private'");
    await page.getByRole("button", { name: "Sign out" }).click();
    await enter(page, "Token", (await manage("POST", "/v1/tokens", { lake: app })).token);
    assert.equal(await page.getByLabel("SQL").inputValue(), "");
  });
});

test("the overview shows a region that it can't reach as unknown", async (t) => {
  const far = (await regions())[1];
  const { name } = await workspaceOf(JOBS);
  await manage("POST", `/v1/databases/${name}/move`, { region: far });
  const page = await open(t, "/console/overview");
  const line = `tbody tr:has(strong:text-is("${far}")) td`;
  assert.deepEqual((await texts(page, line)).slice(1, 3), ["Open", "1"]);

  const manifest = JSON.parse(await readFile(`${process.env.TIDEWATER_DIR}/cluster.json`, "utf8"));
  /** @type {{role: string, region: string, pid: number}[]} */
  const nodes = manifest.nodes;
  const edges = nodes.filter(({ role, region }) => role === "edge" && region === far);
  t.after(() => edges.forEach(({ pid }) => process.kill(pid, "SIGCONT")));
  edges.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  await page.getByText("Unreachable", { exact: true }).waitFor();
  assert.deepEqual((await texts(page, line)).slice(2, 6), Array(4).fill("Unknown"));
  assert.match((await texts(page, ".figure"))[0], /^Databases At least \d/);
  assert.match((await texts(page, ".heading"))[0], /problem|Unknown/);
  await page
    .getByText(new RegExp(`aren't counted: group \\d+ in ${far}`))
    .first()
    .waitFor();
  await page.getByText("At least 1 failed upgrade").waitFor();
});
