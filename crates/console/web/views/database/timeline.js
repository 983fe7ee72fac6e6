// A database's writes, releases and moves along a line, and the ways to pick a moment on it.

import { get, historyPath } from "../../api.js";
import { h } from "../../dom.js";
import { clock, count, day, instant, isSnapshot } from "../../format.js";
import { go, here } from "../../navigation.js";
import { action, card, linkButton, momentField, select } from "../../widgets.js";
import { RECENT, SPANS, whose } from "./log.js";

/** @import {Past, Restore} from "./log.js" */

/** A label needs this share of the line to itself. */
const LABEL_ROOM = 0.09;

/** @param {any} record */
export function describeRecord({ kind, region, schema_version: version }) {
  /** @type {Record<string, string>} */
  const sentences = {
    create: `Created in ${region}`,
    restore: "Restored",
    upgrade: `Upgraded to v${version}`,
    check: "Checked for damage",
    seal: "Left its home",
    move: `Moved to ${region}`,
    skip: "Skipped the record numbers that its name has had",
    reseed: "Reseeded or recovered",
    delete: "Deleted",
  };
  return sentences[kind];
}

/**
 * @typedef {object} Options
 * @property {string} name
 * @property {any} log
 * @property {string} at
 * @property {string | undefined} time Where `at` is on the line.
 * @property {string | undefined} compared Where the moment that it is compared with is.
 * @property {Past?} past Null if there was no such database then.
 * @property {string} span
 * @property {(at: string?) => string} link
 * @property {(at: string) => string} step The link to a neighbouring record.
 */

/** @param {Options} options */
export function timeline(options) {
  const { name, log, at, time, past, span, link, step } = options;
  const title = h("strong", { id: "shown-moment", title: at }, time ? instant(time, true) : "");
  const isLatest = !!past && past.state.lsn >= log.to.lsn;
  const place = log.isBehind
    ? `, and the lake ${isLatest ? "has none after it yet" : `has reached ${log.to.lsn}`}`
    : isLatest
      ? ", the latest"
      : ` of ${log.to.lsn}`;
  const notes = [
    isSnapshot(at) && `Snapshot ${at}`,
    past && `Record ${past.state.lsn}${place}`,
    past?.state.schema_version && `schema v${past.state.schema_version}`,
  ];
  const next = async () => {
    const upTo = (/** @type {string?} */ to) =>
      get(historyPath(name, "timeline"), {
        at: past?.state.moment ?? log.to.moment,
        from: at,
        to,
        buckets: 1,
        limit: 1,
      });
    // The very next number is quick to find, but a reseed or a reused name skips some.
    const following = past && `r${past.state.lsn + 1}${whose(past.state.moment)}`;
    go(step((await upTo(following).catch(() => upTo(null))).first));
  };
  const earlier = past?.records.at(-2);
  const heading = [
    h("div", "moment", title, h("span", "hint", notes.filter(Boolean).join(" · "))),
    momentField("moment", "Go to a time", (at) => go(link(at)), log.to.moment),
    linkButton("‹ Earlier", !!earlier && step(earlier.moment)),
    isLatest ? linkButton("Later ›", false) : action("Later ›", next),
    linkButton("Latest", link(log.deleted ? log.to.moment : null)),
  ];
  const isLong = log.to.lsn > RECENT;
  const spans = [
    ...(isLong ? [["", `Last ${count(RECENT, "record")}`]] : []),
    [isLong || span === "all" ? "all" : "", "All history"],
    ...SPANS.map((span) => [span, `Last ${span}`]),
  ];
  const footer = h(
    "div",
    "axis",
    h("span", "", instant(log.start)),
    h(
      "span",
      "",
      `${count(log.writes, "write")} in `,
      select("Span", spans, span, (span) => go(here({ span }))),
    ),
    h("span", "", day(log.start) === day(log.end) ? clock(log.end) : instant(log.end)),
  );
  return card(heading, h("div", "timeline", line(options, title), footer));
}

/** @type {(options: Options, title: HTMLElement) => HTMLElement[]} */
function line({ log, time, compared, link }, title) {
  const [start, end] = [Date.parse(log.start), Date.parse(log.end)];
  const place = (/** @type {number} */ ms) =>
    Math.min(Math.max((ms - start) / (end - start || 1), 0), 1);
  /** @type {number[]} */
  const counts = log.buckets.map(Number);
  const tallest = Math.max(1, ...counts);
  // The square root keeps a lone write visible beside a burst.
  const bars = counts.map((n) => h("i", { style: { height: `${Math.sqrt(n / tallest) * 100}%` } }));
  const cursor = h("div", "cursor");
  const slider = h("input", {
    id: "slider",
    type: "range",
    ariaLabel: "Timeline",
    min: 0,
    max: 1000,
  });

  const other = compared ? place(Date.parse(compared)) : 0;
  const paint = (/** @type {number} */ share) => {
    cursor.style.left = `${share * 100}%`;
    const isBetween = (/** @type {number} */ x) => (x - share) * (x - other) <= 0;
    bars.forEach((bar, n) => bar.classList.toggle("lit", isBetween((n + 0.5) / bars.length)));
  };
  const picked = () => {
    const ms = Math.ceil(start + ((end - start) * slider.valueAsNumber) / 1000);
    // No time names an end for sure, as other records may share it.
    if (ms >= end && slider.valueAsNumber > 0) return { time: log.end, at: log.to.moment };
    if (ms <= start) return { time: log.start, at: log.first };
    return { time: new Date(ms).toISOString(), at: new Date(ms).toISOString() };
  };
  const share = time ? place(Date.parse(time)) : 0;
  Object.assign(slider, { value: Math.round(share * 1000), ariaValueText: title.textContent });
  paint(start === end ? 1 : share);
  slider.oninput = () => {
    paint(slider.valueAsNumber / 1000);
    title.textContent = slider.ariaValueText = instant(picked().time, true);
  };
  slider.onchange = () => go(link(picked().at));
  /** @type {Restore[]} */
  const restores = (log.restores ?? []).filter(
    (/** @type {Restore} */ it) => Date.parse(it.time) >= start,
  );
  const events = restores.map(({ lsn, time }) => {
    return { kind: "restore", lsn, time, moment: `r${lsn}${whose(log.to.moment)}` };
  });
  return [
    markers(
      [...log.events, ...events].sort((a, b) => a.lsn - b.lsn),
      place,
      link,
    ),
    h("div", "track", h("div", "bars", bars), cursor, slider),
  ];
}

/** @type {(events: any[], place: (ms: number) => number, link: Options["link"]) => HTMLElement} */
function markers(events, place, link) {
  const shown = events.filter((event) => event.kind !== "seal");
  const shares = shown.map((event) => place(Date.parse(event.time)));
  const marker = (/** @type {any} */ event, /** @type {number} */ n) => {
    const [text, share] = [describeRecord(event), shares[n]];
    const opensLeft = share > 1 - LABEL_ROOM;
    const room = opensLeft ? (share - (shares[n - 1] ?? 0)) / 2 : (shares[n + 1] ?? 2) - share;
    const className = `marker ${event.kind}${opensLeft ? " left" : ""}`;
    const properties = {
      className,
      href: link(event.moment),
      title: `${text}, ${instant(event.time, true)}`,
    };
    const style = opensLeft ? { right: `${(1 - share) * 100}%` } : { left: `${share * 100}%` };
    return h("a", { ...properties, ariaLabel: text, style }, room >= LABEL_ROOM && text);
  };
  return h("div", "markers", shown.map(marker));
}
