// One database at one moment: its timeline, and beneath that the tab that the address names.

import { Refusal, get, historyPath, send, withParams } from "../../api.js";
import { h, saveFile } from "../../dom.js";
import { bytes, isSnapshot } from "../../format.js";
import { here, params, pinner } from "../../navigation.js";
import { action, badge, copyLinkButton, errorNotice, orError } from "../../widgets.js";
import { activity } from "./activity.js";
import { changes } from "./changes.js";
import { restore } from "./restore.js";
import { rowHistory } from "./row.js";
import { tables } from "./tables.js";
import { loadTimeline, timeline } from "./timeline.js";

/**
 * @typedef {object} Past A database at a moment.
 * @property {string} name
 * @property {string} at A time or a snapshot id.
 * @property {{lsn: number, time: string, schema_version: number}} state As its last record left it.
 * @property {any[]} records The last ones up to then, oldest first.
 */
/**
 * @typedef {object} Page What a tab is given.
 * @property {Past} past
 * @property {Past["state"]} latest
 * @property {ReturnType<typeof pinner>} pin
 */

const RECORDS = 101;
const TABS = { tables: "Tables", changes: "Changes", activity: "Activity", restore: "Restore" };
const VIEWS = new Map(Object.entries({ tables, changes, activity, restore, row: rowHistory }));

/**
 * @param {string} name
 * @param {string} at
 * @returns {Promise<Past>}
 */
async function loadPast(name, at) {
  const reply = await get(historyPath(name, "timeline"), { to: at, limit: RECORDS, buckets: 1 });
  return { name, at, state: reply.to, records: reply.records };
}

/** @param {string} name */
export async function database(name) {
  const pin = pinner();
  const { at: asked, tab = "tables", span = "" } = params();
  const log = await loadTimeline(name, span, asked);
  const at = asked ?? log.to.time;
  pin({ at });

  const outcome = await loadPast(name, at).catch((/** @type {Error} */ error) => error);
  const past = outcome instanceof Error ? null : outcome;
  const view = VIEWS.get(tab) ?? tables;
  const body = past ? await orError(view({ past, latest: log.to, pin })) : errorNotice(outcome);

  const tabLink = (/** @type {string[]} */ [key, label]) => {
    const href = withParams(location.pathname, { at, span, tab: key });
    const isShown = key === tab || (key === "tables" && tab === "row");
    return h("a", { href, ariaCurrent: isShown ? "page" : null }, label);
  };
  const time = isSnapshot(at) ? past?.state.time : at;
  const content = [
    heading(name, at),
    timeline({ name, log, at, time, past, span, link: (at) => here({ at, page: null }) }),
    h("nav", { className: "tabs", ariaLabel: "Views" }, Object.entries(TABS).map(tabLink)),
    h("div", "stack", body),
  ];
  return { title: name, content };
}

/** @type {(name: string, at: string) => HTMLElement} */
function heading(name, at) {
  // The past needs no home, so the page doesn't wait for one that is down.
  const facts = h("span", "chips");
  get(`/v1/databases/${encodeURIComponent(name)}`).then(
    ({ app, region, size_bytes: size }) => {
      if (app) facts.append(badge(app, "accent"));
      facts.append(badge(`Now in ${region}`), badge(bytes(size)));
    },
    (error) => {
      const isGone = error instanceof Refusal && error.code === "NOT_FOUND";
      facts.append(badge(isGone ? "Deleted" : "Its home isn't answering", "warn"));
    },
  );
  const exportFile = async () => {
    const reply = await send(withParams(historyPath(name, "export"), { at }));
    saveFile(`${name}-${at.replaceAll(":", "")}.sqlite`, await reply.blob());
  };
  const buttons = [action("Download SQLite file", exportFile), copyLinkButton()];
  return h("div", "heading", h("h1", "", name), facts, h("span", "spacer"), buttons);
}
