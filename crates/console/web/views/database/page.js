// One database at one moment: its timeline, and beneath that the tab that the address names.

import { Refusal, get, historyPath, linkedMoment, send, withParams } from "../../api.js";
import { h, saveFile } from "../../dom.js";
import { bytes, instant, isRecord, isTime } from "../../format.js";
import { here, params, pinner } from "../../navigation.js";
import { action, badge, copyLinkButton, errorNotice, orError } from "../../widgets.js";
import { activity } from "./activity.js";
import { PREVIOUS, changes } from "./changes.js";
import { loadLog, loadPast, whose } from "./log.js";
import { restore } from "./restore.js";
import { rowHistory } from "./row.js";
import { tables } from "./tables.js";
import { timeline } from "./timeline.js";

/**
 * @typedef {object} Page What a tab is given.
 * @property {import("./log.js").Past} past
 * @property {any} log The database's whole timeline.
 * @property {ReturnType<typeof pinner>} pin
 * @property {string} [compared] The time of another moment, which a tab sets to light the span.
 */

const TABS = { tables: "Tables", changes: "Changes", activity: "Activity", restore: "Restore" };
const VIEWS = new Map(Object.entries({ tables, changes, activity, restore, row: rowHistory }));
const BEHIND =
  "The newest writes may be missing here: the database's home isn't answering, or the lake is behind it.";

/** @param {string} name */
export async function database(name) {
  const pin = pinner();
  const { at: linked, against, tab = "tables", span = "" } = params();
  const asked = linked && (await linkedMoment(linked));
  const load = (/** @type {string} */ at) =>
    loadPast(name, at, tab === "activity").catch((/** @type {Error} */ error) => error);
  const early = asked ? await load(asked) : undefined;
  if (early instanceof Refusal && early.code === "ERASED") return erased(name, early);
  const isUpToNow = !asked || tab === "row" || (tab === "changes" && !against);
  const state = early instanceof Error ? undefined : early?.state;
  const log = await loadLog(name, span, state, isUpToNow);
  // A record's number alone would mean another database's, once the name is used again.
  const at = state && isRecord(asked ?? "") ? state.moment : (asked ?? log.to.moment);
  pin({ at });

  const outcome = early ?? (await load(at));
  const past = outcome instanceof Error ? null : outcome;
  const view = VIEWS.get(tab) ?? tables;
  /** @type {Page?} */
  const page = past && { past, log, pin };
  const body = page ? await orError(view(page)) : errorNotice(outcome);

  const tabLink = (/** @type {string[]} */ [key, label]) => {
    const href = withParams(location.pathname, { at, span, tab: key });
    const isShown = key === tab || (key === "tables" && tab === "row");
    return h("a", { href, ariaCurrent: isShown ? "page" : null }, label);
  };
  const time = isTime(at) ? at : past?.state.time;
  // A row's table is named as at the moment where it was picked.
  const of = tab === "row" ? (params().of ?? past?.state.moment) : null;
  const link = (/** @type {string?} */ to) =>
    here({ at: to, of, page: null, ...(to ? {} : { against: null }) });
  // Whoever looks at what one record changed steps on to what the next one did.
  const isOneRecord = tab === "changes" && params().against === past?.records.at(-2)?.moment;
  const step = (/** @type {string} */ to) =>
    isOneRecord ? here({ at: to, against: PREVIOUS }) : link(to);
  const content = [
    heading(name, at, log),
    timeline({ name, log, at, time, compared: page?.compared, past, span, link, step }),
    log.isBehind && h("div", { className: "notice warn", role: "status" }, BEHIND),
    h("nav", { className: "tabs", ariaLabel: "Views" }, Object.entries(TABS).map(tabLink)),
    h("div", "stack", body),
  ];
  return { title: name, content };
}

function successor() {
  return h("a", { href: location.pathname }, "Another database has this name now");
}

/**
 * Nothing is left of it, so any facts or timeline under its name would be another's.
 * @param {string} name
 * @param {Refusal} refusal
 */
function erased(name, refusal) {
  const facts = h("span", "chips", badge("Erased", "warn"));
  get(`/v1/databases/${encodeURIComponent(name)}`).then(
    () => facts.append(successor()),
    () => {},
  );
  const content = [h("div", "heading", h("h1", "", name), facts), errorNotice(refusal)];
  return { title: name, content };
}

/** @type {(name: string, at: string, log: any) => HTMLElement} */
function heading(name, at, { to, deleted }) {
  const gone = [badge("Deleted", "warn"), h("span", "hint", deleted && instant(deleted))];
  const facts = h("span", "chips", deleted && gone);
  // The past needs no home, so the page doesn't wait for one that is down.
  get(`/v1/databases/${encodeURIComponent(name)}`).then(
    ({ id, app, region, size_bytes: size }) => {
      if (whose(to.moment) !== `-db${id}`) return facts.replaceChildren(...gone, successor());
      if (app) facts.append(badge(app, "accent"));
      facts.append(badge(`Now in ${region}`), badge(bytes(size)));
    },
    (error) => {
      const isGone = error instanceof Refusal && error.code === "NOT_FOUND";
      if (!deleted) facts.append(badge(isGone ? "Deleted" : "Its home isn't answering", "warn"));
    },
  );
  const exportFile = async () => {
    const reply = await send(withParams(historyPath(name, "export"), { at }));
    saveFile(`${name}-${at.replaceAll(":", "")}.sqlite`, await reply.blob());
  };
  const buttons = [action("Download SQLite file", exportFile), copyLinkButton()];
  return h(
    "div",
    "heading",
    h("h1", "", name),
    facts,
    h("span", "spacer"),
    h("span", "chips", buttons),
  );
}
