// Drives the web console in headless Chromium.

import { createClient } from "@libsql/client";
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { delimiter, join } from "node:path";
import { chromium } from "playwright-core";
import { createDatabase, manage } from "./cluster.js";

/** @import {Page} from "playwright-core" */

export const ORIGIN = String(process.env.TIDEWATER_URL);
const PATIENCE_MS = 60_000;

const folders = String(process.env.PATH).split(delimiter);
const executablePath = folders.map((folder) => join(folder, "chromium")).find(existsSync);
assert.ok(executablePath, "chromium is not on the PATH: scripts/test installs it");
const browser = await chromium.launch({ executablePath });

export const closeBrowser = () => browser.close();
export const newPage = () => browser.newPage();

/**
 * Follows a link in a new browser and signs in. The test fails if the page throws, breaks its
 * content policy or asks another origin for anything.
 * @type {(t: import("node:test").TestContext, link: string, scope?: object) => Promise<Page>}
 */
export async function open(t, link, scope = { support: true }) {
  const page = await browser.newPage({ timezoneId: "Europe/Berlin" });
  page.setDefaultTimeout(PATIENCE_MS);
  const { href, origin } = new URL(link, ORIGIN);
  /** @type {string[]} */
  const faults = [];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (line) => /Policy|Trusted/.test(line.text()) && faults.push(line.text()));
  page.on("request", (sent) => sent.url().includes(origin) || faults.push(sent.url()));
  page.on("response", (got) => /\/files\//.test(got.url()) && !got.ok() && faults.push(got.url()));
  t.after(() => page.close().then(() => assert.deepEqual(faults, [])));
  await page.goto(href);
  await enter(page, "Token", (await manage("POST", "/v1/tokens", scope)).token);
  await page.getByRole("button", { name: "Sign out" }).waitFor();
  return page;
}

/** @param {Page} page Waits for the view that the last click asked for. */
export async function settled(page) {
  await page.locator("main[aria-busy=false]").waitFor();
}

/** @param {Page} page */
export async function rows(page) {
  await settled(page);
  const lines = await page.locator("tbody tr").all();
  return Promise.all(lines.map((line) => line.locator(".value").allTextContents()));
}

/** @type {(page: Page, label: string, text: string) => Promise<void>} */
export async function enter(page, label, text) {
  await page.getByLabel(label, { exact: true }).fill(text);
  await page.keyboard.press("Enter");
}

/**
 * The text of each element, with its white space made single spaces.
 * @type {(page: Page, selector: string) => Promise<string[]>}
 */
export async function texts(page, selector) {
  await settled(page);
  const all = await page.locator(selector).allInnerTexts();
  return all.map((text) => text.replace(/\s+/g, " ").trim());
}

/**
 * A database of a new app, whose first version is `sql`.
 * @param {string} sql
 */
export async function workspaceOf(sql) {
  const app = `app-${crypto.randomUUID()}`;
  let versions = 0;
  const publish = (/** @type {string} */ sql) =>
    manage("PUT", `/v1/apps/${app}/versions/${++versions}`, { sql });
  await publish(sql);
  const db = await createDatabase(app);
  /** The moment of its last record. */
  const mark = async () => `r${(await manage("GET", `/v1/databases/${db.name}`)).lsn}`;
  return { ...db, app, publish, mark, client: createClient(db), link: `/console/db/${db.name}` };
}

/** @type {(page: Page, button: string) => Promise<string>} */
export async function download(page, button) {
  const [file] = await Promise.all([page.waitForEvent("download"), page.getByText(button).click()]);
  return readFile(await file.path(), "utf8");
}
