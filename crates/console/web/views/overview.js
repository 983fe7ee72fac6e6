// How the cluster is: problems, regions with their nodes and evacuations, and each app's rollout.
//
// The page keeps itself current. A figure that nobody could give is shown as unknown, and once the
// figures stop coming they are shown as old.

import { Refusal, get } from "../api.js";
import { h, patch } from "../dom.js";
import { bytes, clock, count, number } from "../format.js";
import { row, table } from "../grid.js";
import { refresh } from "../navigation.js";
import { rememberNodes } from "../node.js";
import { badge, card, errorNotice, meter } from "../widgets.js";
import { rollouts, stoppedRollouts } from "./rollouts.js";

/** @import {Child} from "../dom.js" */

/** The promised bound. */
const LAG_SECONDS = 30;
const REFRESH_MS = 5000;
/** Figures are old once the next ones have been awaited for this long. */
const OVERDUE_MS = 5000;
const GIVE_UP_MS = 20_000;
const UNKNOWN = "Unknown";

export async function overview() {
  const verdict = h("span", "chips");
  /** @type {{problems: number, at: number} | undefined} It is unknown while the figures are old. */
  let found;
  let stopped = 0;
  const showVerdict = () => {
    const problems = found?.problems && badge(count(found.problems, "problem"), "bad");
    const parts = [
      found ? problems || (!stopped && badge("Healthy", "good")) : badge(UNKNOWN, "warn"),
      stopped > 0 && badge(count(stopped, "stopped rollout"), "warn"),
      found && h("span", "hint", `as of ${clock(found.at)}`),
    ];
    patch(verdict, h("span", "chips", parts));
  };
  const cluster = live(
    async (signal) => {
      const status = await get("/v1/status", {}, signal);
      rememberNodes(status.nodes);
      found = { problems: status.problems.length, at: Date.now() };
      showVerdict();
      return report(status);
    },
    () => {
      found = undefined;
      showVerdict();
    },
  );
  const apps = live(async (signal) => {
    const cards = await rollouts(signal);
    stopped = stoppedRollouts();
    showVerdict();
    return [h("div", "rollouts", cards)];
  });
  const heading = h("div", "heading", h("h1", "", "Overview"), verdict);
  return { title: "Overview", content: [heading, ...(await Promise.all([cluster, apps]))] };
}

/**
 * A part of the page that loads itself again for as long as it is shown, whatever fails.
 * @param {(signal: AbortSignal) => Promise<Child[]>} load
 * @param {() => void} [onOld]
 * @returns {Promise<HTMLElement>}
 */
export function live(load, onOld) {
  const [notes, figures] = [h("div", "stack"), h("div", "stack")];
  const part = h("div", "stack", notes, figures);
  /** @type {number | undefined} */
  let loaded;
  return new Promise((resolve, reject) => {
    const markOld = (/** @type {unknown} */ error) => {
      const age = loaded
        ? `These figures are old: they are from ${clock(loaded)}, and no newer ones have come.`
        : "No figures have come yet.";
      const note = h("div", { className: "notice warn", role: "status" }, `${age} Still trying.`);
      patch(notes, h("div", "stack", note, error instanceof Refusal && errorNotice(error)));
      figures.classList.add("old");
      onOld?.();
      resolve(part);
    };
    const update = async () => {
      const overdue = setTimeout(markOld, OVERDUE_MS);
      try {
        patch(figures, h("div", "stack", await load(AbortSignal.timeout(GIVE_UP_MS))));
        notes.replaceChildren();
        loaded = Date.now();
        resolve(part);
      } catch (error) {
        if (error instanceof Refusal && ["UNAUTHORIZED", "FORBIDDEN"].includes(error.code)) {
          return part.isConnected ? refresh() : reject(error);
        }
        markOld(error);
      } finally {
        clearTimeout(overdue);
      }
      setTimeout(
        () => part.isConnected && update(),
        REFRESH_MS + (part.isConnected ? 0 : OVERDUE_MS),
      );
    };
    void update();
  });
}

/** @param {any} status */
function report({ problems, warnings = [], lake, regions, nodes, groups }) {
  /** @type {{region: string?, leader: string?}[]} */
  const homes = groups.filter((/** @type {any} */ it) => it.region && it.state !== "retired");
  const total = (/** @type {string} */ key, format = number) =>
    known(
      homes,
      format(
        regions.reduce((/** @type {number} */ sum, /** @type {any} */ it) => sum + it[key], 0),
      ),
    );
  const figures = [
    figure("Databases", total("databases"), [total("size_bytes", bytes), " at the edges"]),
    figure(
      "Requests a second",
      total("requests_per_second"),
      regions.length > 0 && count(regions.length, "region"),
    ),
    figure(
      "Lake lag",
      lake ? lag(lake.lag_seconds) : unknown(),
      lake ? `Snapshot ${lake.snapshot}` : "The lake isn't answering",
    ),
    figure("History", lake ? bytes(lake.bytes) : unknown(), lake && count(lake.files, "file")),
  ];
  const notice = (/** @type {string} */ tone) => (/** @type {any} */ it) =>
    h(
      "div",
      `notice ${tone}`,
      h("div", "", h("strong", "", it.what), h("p", "sentence", it.remedy)),
    );
  return [
    h("div", "stack", problems.map(notice("bad")), warnings.map(notice("warn"))),
    h("div", "figures", figures),
    regionsCard(regions, nodes, homes),
  ];
}

function unknown() {
  return h("span", "unknown", UNKNOWN);
}

/**
 * A figure about some groups, which leaves out those that didn't answer.
 * @type {(groups: {leader: string?}[], figure: string | Node) => string | Node}
 */
function known(groups, figure) {
  if (!groups.some((group) => group.leader)) return unknown();
  return groups.every((group) => group.leader) ? figure : h("span", "unknown", "At least ", figure);
}

/** @type {(label: string, value: Child, note: Child | Child[]) => HTMLElement} */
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

/** @type {(regions: any[], nodes: any[], homes: any[]) => HTMLElement} */
function regionsCard(regions, nodes, homes) {
  const chip = (/** @type {any} */ node) =>
    badge(node.up ? node.name : `${node.name} is down`, `dot ${node.up ? "up" : "bad"}`);
  const line = (/** @type {any} */ region) => {
    const own = nodes.filter((node) => node.region === region.name && node.role === "edge");
    const groups = homes.filter((group) => group.region === region.name);
    const isEmptied = !groups.length && region.state !== "open";
    const figures = [number(region.databases), number(region.requests_per_second)];
    const shares = own.flatMap((it) =>
      it.buffer_cap_bytes ? it.buffer_bytes / it.buffer_cap_bytes : [],
    );
    const fullest = Math.max(0, ...shares);
    const buffer = [meter(fullest, fullest > 0.5 ? "bad" : ""), `${number(fullest * 100)}%`];
    return row([
      h("strong", "", region.name),
      state(region, groups),
      ...[...figures, lag(region.lag_seconds)].map((it) => (isEmptied ? it : known(groups, it))),
      shares.length ? buffer : unknown(),
      h("span", "chips", own.map(chip)),
    ]);
  };
  const headings = ["Region", "State", "Databases", "Requests/s", "Lag", "Fullest buffer", "Nodes"];
  // Without the catalog there is no list of regions, but their nodes still answer for themselves.
  const unlisted = nodes.filter((node) => node.role === "edge" && !regions.length);
  const names = [...new Set(unlisted.map((node) => node.region))];
  const unsure = names.map((name) => ({
    name,
    state: "open",
    databases: 0,
    requests_per_second: 0,
    lag_seconds: 0,
  }));
  const central = nodes.filter((node) => node.role !== "edge").map(chip);
  const footer = h("footer", "", "Lake and store", h("span", "chips", central));
  return card(h("h2", "", "Regions"), table(headings, [...regions, ...unsure].map(line)), footer);
}

/** @type {(region: any, groups: {leader: string?}[]) => Child | Child[]} */
function state({ state, to, moved, databases, seconds_left: left }, groups) {
  const silent = groups.filter((group) => !group.leader).length;
  if (silent > 0)
    return badge(silent < groups.length ? "Partly unreachable" : "Unreachable", "bad");
  if (state === "open") return groups.length ? badge("Open", "good") : badge(UNKNOWN, "warn");
  if (state !== "evacuating") return badge(`Evacuated, ${number(moved)} moved`);
  const progress = `${number(moved)} moved${left ? `, about ${number(left)} s to go` : ""}`;
  const share = moved / (moved + databases || 1);
  return [badge(`Moving to ${to.join(", ")}`, "warn"), " ", meter(share), progress];
}
