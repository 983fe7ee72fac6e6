// How the cluster is: problems, regions with their nodes and evacuations, and each app's rollout.

import { get } from "../api.js";
import { h } from "../dom.js";
import { bytes, count, instant, number } from "../format.js";
import { row, table } from "../grid.js";
import { databaseLink } from "../navigation.js";
import { badge, card, meter, orError } from "../widgets.js";

/** The promised bound. */
const LAG_SECONDS = 30;
const REFRESH_MS = 5000;
/** Each rollout asks every group. */
const APPS_SHOWN = 12;
const VERSIONS_SHOWN = 8;

export async function overview() {
  const [status, lake, rollouts] = await Promise.all([
    get("/v1/status"),
    get("/v1/lake").catch(() => null),
    orError(apps()),
  ]);
  const { problems, regions, nodes } = status;
  const total = (/** @type {string} */ key) =>
    regions.reduce((/** @type {number} */ sum, /** @type {any} */ one) => sum + one[key], 0);
  const health = status.healthy
    ? badge("Healthy", "good")
    : badge(count(problems.length, "problem"), "bad");
  const figures = [
    figure("Databases", number(total("databases")), `${bytes(total("size_bytes"))} at the edges`),
    figure(
      "Requests a second",
      number(total("requests_per_second")),
      count(regions.length, "region"),
    ),
    figure(
      "Lake lag",
      lake ? lag(lake.lag_seconds) : "–",
      lake ? `Snapshot ${lake.snapshot}` : "Not answering",
    ),
    figure("History", lake ? bytes(lake.bytes) : "–", lake ? count(lake.files, "file") : ""),
  ];
  const problem = (/** @type {{what: string, remedy: string}} */ { what, remedy }) =>
    h("div", "notice warn", h("div", "", h("strong", "", what), h("p", "sentence", remedy)));
  const content = [
    h("div", "heading", h("h1", "", "Overview"), health),
    ...problems.map(problem),
    h("div", "figures", figures),
    regionsCard(regions, nodes),
    h("div", "rollouts", rollouts),
  ];
  return { title: "Overview", content, refreshMs: REFRESH_MS };
}

/** @type {(label: string, value: string | Node, note: string) => HTMLElement} */
function figure(label, value, note) {
  return h(
    "div",
    "card figure",
    h("span", "", label),
    h("strong", "", value),
    h("span", "hint", note),
  );
}

/** @param {number} seconds */
function lag(seconds) {
  return h("span", seconds > LAG_SECONDS ? "alarming" : "", `${number(seconds)} s`);
}

/** @type {(regions: any[], nodes: any[]) => HTMLElement} */
function regionsCard(regions, nodes) {
  const chip = (/** @type {any} */ node) =>
    badge(node.up ? node.name : `${node.name} is down`, `dot ${node.up ? "up" : "bad"}`);
  const line = (/** @type {any} */ region) => {
    const own = nodes.filter((node) => node.region === region.name && node.role === "edge");
    const fullest = Math.max(
      0,
      ...own.map((node) => node.buffer_bytes / node.buffer_cap_bytes || 0),
    );
    return row([
      h("strong", "", region.name),
      state(region),
      number(region.databases),
      number(region.requests_per_second),
      lag(region.lag_seconds),
      [meter(fullest, fullest > 0.5 ? "bad" : ""), `${number(fullest * 100)}%`],
      h("span", "chips", own.map(chip)),
    ]);
  };
  const headings = ["Region", "State", "Databases", "Requests/s", "Lag", "Fullest buffer", "Nodes"];
  const central = nodes.filter((node) => node.role !== "edge").map(chip);
  const footer = h("footer", "", "Lake and store", h("span", "chips", central));
  return card(h("h2", "", "Regions"), table(headings, regions.map(line)), footer);
}

/** @param {any} region */
function state({ state, to, moved, databases, seconds_left: left }) {
  if (state === "open") return badge("Open", "good");
  if (state !== "evacuating") return badge(`Evacuated, ${number(moved)} moved`);
  const progress = `${number(moved)} moved${left ? `, about ${number(left)} s to go` : ""}`;
  const share = moved / (moved + databases || 1);
  return [badge(`Moving to ${to.join(", ")}`, "warn"), " ", meter(share), progress];
}

async function apps() {
  /** @type {{apps: {name: string}[]}} */
  const { apps } = await get("/v1/apps");
  const shown = await Promise.all(
    apps.slice(0, APPS_SHOWN).map(({ name }) => get(`/v1/apps/${name}`)),
  );
  const more = apps.length - shown.length;
  const rest = `${count(more, "more app")}: see tidewater schema status APP.`;
  return [...shown.map(rollout), more > 0 && h("p", "hint", rest)];
}

/** @param {any} app */
function rollout({ name, newest, locked, versions, failed_upgrades: failed }) {
  /** @type {any[]} */
  const all = versions.toReversed();
  const total = all.reduce((sum, version) => sum + version.databases, 0);
  const line = (/** @type {any} */ version) =>
    row([
      [`v${version.version} `, version.retired && badge("Retired")],
      [meter(version.databases / (total || 1)), number(version.databases)],
      instant(version.published_at),
      version.last_used ? instant(version.last_used) : h("span", "hint", "Not lately"),
    ]);
  const failure = (/** @type {any} */ { database, to_version: to, cause }) => {
    const link = h("a", { href: databaseLink(database) }, database);
    return h("div", "notice warn", h("span", "", link, ` can't upgrade to v${to}: ${cause}`));
  };
  const shown = all.filter((version, place) => place < VERSIONS_SHOWN || version.databases > 0);
  return card(
    [h("h2", "", `Rollout of ${name}`), badge(`v${newest}`, "accent"), locked && badge("Locked")],
    table(["Version", "Databases on it", "Published", "Last used by a client"], shown.map(line)),
    failed.map(failure),
  );
}
