// How far each app's releases have got, and what to do about the databases that can't upgrade.

import { get } from "../api.js";
import { h } from "../dom.js";
import { count, instant, number } from "../format.js";
import { row, table } from "../grid.js";
import { databaseLink } from "../navigation.js";
import { badge, card, meter } from "../widgets.js";

const APPS_SHOWN = 12;
/** Each rollout asks every group, so the apps that aren't shown take turns. */
const APPS_ASKED = 36;
const VERSIONS_SHOWN = 8;
const FAILURES_SHOWN = 5;
/** A group lists no more. */
const FAILURES_LISTED = 1000;

/** @type {Record<string, string>} */
const HOLDING = { staged: "Staged", paused: "Paused", stopped: "Stopped" };
const HALTED = ["paused", "stopped"];

const USE_IS_FORGOTTEN = "A group forgets its clients' use when its leader changes.";

/** @type {Map<string, number>} How much each app needed attention when it was last asked about. */
const urgencies = new Map();
const STOPPED = 3;

export const stoppedRollouts = () => [...urgencies.values()].filter((it) => it === STOPPED).length;

/** @param {any} app */
function urgency({ rollout, failed_upgrades: failed }) {
  if (rollout?.state === "stopped") return STOPPED;
  return failed.length > 0 ? 2 : Number(rollout?.state in HOLDING);
}

/** @param {AbortSignal} signal */
export async function rollouts(signal) {
  /** @type {{apps: {name: string}[]}} */
  const { apps } = await get("/v1/apps", {}, signal);
  const names = apps.map(({ name }) => name);
  const ranked = () => names.toSorted((a, b) => (urgencies.get(b) ?? 0) - (urgencies.get(a) ?? 0));
  const longestUnasked = [...names.filter((name) => !urgencies.has(name)), ...urgencies.keys()];
  const due = new Set([...ranked().slice(0, APPS_SHOWN), ...longestUnasked]);
  const asked = [...due].slice(0, APPS_ASKED).filter((name) => names.includes(name));
  const answers = await Promise.all(asked.map((name) => get(`/v1/apps/${name}`, {}, signal)));
  for (const app of answers) {
    urgencies.delete(app.name);
    urgencies.set(app.name, urgency(app));
  }
  const shown = ranked()
    .flatMap((name) => answers.filter((app) => app.name === name))
    .slice(0, APPS_SHOWN);
  const more = apps.length - shown.length;
  const rest = `${count(more, "more app")}: see tidewater schema status APP.`;
  return [...shown.map(rollout), more > 0 && h("p", "hint", rest)];
}

/** @type {(app: any, noun: string) => string} */
function counted({ failed_upgrades: { length }, groups_not_answering: silent }, noun) {
  return `${length < FAILURES_LISTED && !silent.length ? "" : "At least "}${count(length, noun)}`;
}

/** @param {any} app */
function rollout(app) {
  const { name, newest, locked, groups_not_answering: silent } = app;
  const failed = app.failed_upgrades.length;
  /** @type {any[]} */
  const all = app.versions.toReversed();
  const total = all.reduce((sum, version) => sum + version.databases, 0);
  const databases = (/** @type {number} */ n) =>
    silent.length ? h("span", "unknown", n ? `At least ${number(n)}` : "Unknown") : number(n);
  const line = (/** @type {any} */ version) =>
    row([
      [
        `v${version.version} `,
        version.withdrawn ? badge("Withdrawn") : version.retired && badge("Retired"),
      ],
      [!silent.length && meter(version.databases / (total || 1)), databases(version.databases)],
      instant(version.published_at),
      version.last_used ? instant(version.last_used) : h("span", "hint", "Unknown"),
    ]);
  const shown = all.filter((version, place) => place < VERSIONS_SHOWN || version.databases > 0);
  const groups = silent.map((/** @type {string} */ group) => `group ${group}`).join(", ");
  const uncounted = `These didn't answer, so their databases aren't counted: ${groups}.`;
  return card(
    [
      h("h2", "", `Rollout of ${name}`),
      badge(`v${newest}`, "accent"),
      locked && badge("Locked"),
      app.rollout?.state in HOLDING && badge(HOLDING[app.rollout.state], "warn"),
      failed > 0 && badge(counted(app, "failed upgrade"), "warn"),
    ],
    app.rollout && progress(name, app.rollout, silent.length > 0),
    table(["Version", "Databases on it", "Published", "Last used by a client"], shown.map(line)),
    failed > 0 && failures(app),
    h("footer", "", USE_IS_FORGOTTEN, silent.length > 0 && ` ${uncounted}`),
  );
}

/**
 * What the command line advises too.
 * @type {(app: string, rollout: any) => (string | HTMLElement)[][]}
 */
function advice(app, { version, state, reason, stage }) {
  const resume = h("code", "", `tidewater schema rollout ${app} --to ${stage?.percent ?? 100}%`);
  if (state === "withdrawn") {
    const undo = h("code", "", `tidewater db restore --app ${app} --undo-upgrade ${version}`);
    const mend = ["Databases that took it keep their rows: mend those with ", undo, "."];
    return reason ? [mend, ["End the pause with ", resume, "."]] : [mend];
  }
  return HALTED.includes(state) ? [["Resume it with ", resume, ", or withdraw it."]] : [];
}

/** @type {(app: string, rollout: any, isPartial: boolean) => HTMLElement} */
function progress(app, rollout, isPartial) {
  const { version, state, reason, stage, upgraded, databases, rows_changed: rows } = rollout;
  const share = stage?.percent ? [`${stage.percent}% of the databases`] : [];
  const members = [...(stage?.databases ?? []), ...share].join(", ") || "no database";
  const changed = count(rows, "row");
  // Databases leave a withdrawn version, so those that are on it are not all that took it.
  const reach =
    state === "withdrawn"
      ? `It changed ${changed} before that. Databases that have yet to leave it: ${number(upgraded)}.`
      : `It is on ${number(upgraded)} of ${count(databases, "database")}, and has changed ${changed}.`;
  const text = [
    h(
      "strong",
      "",
      `v${version} is ${state}${reason ? `, ${state === "withdrawn" ? "but" : "as"} ${reason}` : ""}`,
    ),
    h(
      "p",
      "",
      stage && `Its stage has ${members}. `,
      isPartial
        ? `It is on at least ${count(upgraded, "database")}, and has changed at least ${count(rows, "row")}. Some groups didn't answer, so the totals are unknown.`
        : reach,
    ),
    ...advice(app, rollout).map((sentence) => h("p", "", sentence)),
  ];
  return h("div", reason ? "notice warn" : "notice", h("div", "", text));
}

/** @param {{name: string, rollout: any, failed_upgrades: any[]}} app */
function failures(app) {
  const { name, failed_upgrades: listed } = app;
  const failed = listed.length;
  const item = (/** @type {any} */ { database, to_version: to, cause }) => {
    const link = h("a", { href: databaseLink(database) }, database);
    return h("li", "", link, ` can't upgrade to v${to}: ${cause}`);
  };
  const items = listed.slice(0, FAILURES_SHOWN).map(item);
  const rest = [
    `${number(failed - items.length)} more: see `,
    h("code", "", `tidewater schema status ${name}`),
  ];
  const text = [
    h("strong", "", `${counted(app, "database")} can't upgrade`),
    h(
      "p",
      "",
      "Each goes on serving its older version. Change the rows that don't fit, with any write or with ",
      h("code", "", "tidewater schema mend DB SQL"),
      HALTED.includes(app.rollout?.state)
        ? ". It takes the newest version only once the rollout is resumed."
        : ", and it upgrades by itself.",
    ),
    h("ul", "sentences", items, failed > items.length && h("li", "", rest)),
  ];
  return h("div", "notice warn", h("div", "", text));
}
