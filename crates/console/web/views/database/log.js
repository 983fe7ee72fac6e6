// Loads what a database's log says: its states, its records, and which of them were restores.

import { Refusal, get, historyPath, resolveMoment } from "../../api.js";

/**
 * @typedef {object} State A database as one of its records left it.
 * @property {string} moment Names that record, and which of its name's databases is meant.
 * @property {number} lsn
 * @property {string} time
 * @property {number} schema_version
 */
/**
 * @typedef {object} Past A database at a moment.
 * @property {string} name
 * @property {string} at A time, a snapshot id or a record.
 * @property {State} state
 * @property {any[]} records The last ones up to then, oldest first.
 */
/** @typedef {{lsn: number, time: string, who: string, at: string, undid?: number}} Restore */

const BUCKETS = 120;
export const SPANS = ["1 hour", "24 hours", "7 days", "30 days"];
const RECORDS = 101;
/** A longer log takes a while to read, so the line shows this much of it unless asked. */
export const RECENT = 50_000;
const FRESH_MS = 30_000;
/** The past needs neither the home nor the catalog, so a page waits only so long for them. */
const PATIENCE_MS = 6000;

/** @type {{key: string, loaded: number, log: any} | undefined} */
let last;

/** @type {(name: string, at: string, effects?: boolean) => Promise<Past>} */
export async function loadPast(name, at, effects = false) {
  const query = { to: at, last: RECORDS, limit: RECORDS, buckets: 1, effects: String(effects) };
  const { to: state, records } = await get(historyPath(name, "timeline"), query);
  return { name, at, state, records };
}

/** @type {(name: string, at: string) => Promise<State>} */
export async function loadState(name, at) {
  return (await get(historyPath(name, "timeline"), { from: "now", to: at })).to;
}

/**
 * Which of a name's databases a record's moment is about, as its ending.
 * @param {string} moment
 */
export function whose(moment) {
  return moment.replace(/^r\d+/, "");
}

/**
 * The log of the database that `state` is of, or else of the name's newest. It has every
 * acknowledged write if it must be `current` or if it ends at `state`, unless `isBehind` says that it
 * couldn't wait for them. Otherwise it holds still while the user moves along it.
 * @type {(name: string, span: string, state: State | undefined, current: boolean) => Promise<any>}
 */
export async function loadLog(name, span, state, current) {
  const key = (/** @type {State} */ { moment }) => `${name} ${span} ${whose(moment)}`;
  if (!current && state && last?.key === key(state) && state.lsn < last.log.to.lsn) {
    if (Date.now() - last.loaded < FRESH_MS) return last.log;
  }
  const from = SPANS.includes(span) ? await resolveMoment(`${span} ago`) : null;
  const most = span === "all" ? null : RECENT;
  const query = { at: state?.moment, from, last: most, buckets: BUCKETS, limit: 1 };
  const path = historyPath(name, "timeline");
  const outcome = current ? await catchUp(name, state) : null;
  const log = await get(path, query);
  // The page would call this record the latest, which only the home can confirm.
  if (!current && state && state.lsn >= log.to.lsn) return loadLog(name, span, state, true);
  log.isBehind = outcome === "behind" || (outcome === "deleted" && !log.deleted);
  log.restores = await loadRestores(name, log.to).catch(() => null);
  last = { key: key(log.to), loaded: Date.now(), log };
  return log;
}

/**
 * Waits for the lake to have every write that has been acknowledged. Of a deleted database it
 * has them all only once it has the deletion.
 * @type {(name: string, state?: State) => Promise<"caught up" | "deleted" | "behind">}
 */
async function catchUp(name, state) {
  const query = { at: state?.moment, from: "now", to: "now" };
  return get(historyPath(name, "timeline"), query, AbortSignal.timeout(PATIENCE_MS)).then(
    () => "caught up",
    (error) => (error instanceof Refusal && error.code === "NOT_FOUND" ? "deleted" : "behind"),
  );
}

/** @type {(name: string, state: State) => Promise<Restore[]>} */
async function loadRestores(name, state) {
  const query = { db: name, action: "restore", limit: 200 };
  /** @type {{entries: any[]}} */
  const { entries } = await get("/v1/audit", query, AbortSignal.timeout(PATIENCE_MS));
  const isOurs = (/** @type {any} */ { details }) =>
    details.applied && whose(details.moment ?? "") === whose(state.moment);
  return entries.filter(isOurs).map(({ time, who, details }) => ({
    time,
    lsn: details.lsn,
    who: who.name || `token ${who.id}`,
    at: String(details.at),
    undid: details.undo_upgrade,
  }));
}

export function forgetLog() {
  last = undefined;
}
