// Finds a database by any part of its name.

import { get, historyPath } from "../api.js";
import { h, present } from "../dom.js";
import { row, table } from "../grid.js";
import { askToSignIn, databaseLink, go, here, params } from "../navigation.js";
import { badge, card, empty, field, linkButton, orError, select } from "../widgets.js";

const PAGE = 50;
const TYPING_PAUSE_MS = 150;

export async function databases() {
  const { name = "", app = "", region = "" } = params();
  const [{ apps }, { regions }, first] = await Promise.all([
    get("/v1/apps"),
    get("/v1/cluster"),
    orError(matches()),
  ]);
  const results = h("div", "", first);

  const search = field(
    { id: "search", type: "search", ariaLabel: "Name", value: name, autofocus: true },
    (text) => text && open(text.toLowerCase()),
  );
  const input = /** @type {HTMLInputElement} */ (search.firstChild);
  input.placeholder = "Find a workspace by any part of its name";
  let pause = 0;
  input.oninput = () => {
    clearTimeout(pause);
    history.replaceState(null, "", here({ name: input.value.trim().toLowerCase(), after: null }));
    const turn = (pause = window.setTimeout(async () => {
      const found = await orError(matches()).catch(askToSignIn);
      if (turn !== pause || !found) return;
      results.replaceChildren(...present([found].flat()));
    }, TYPING_PAUSE_MS));
  };

  /** @type {(key: string, items: {name: string}[], value: string) => HTMLElement} */
  const filter = (key, items, value) =>
    select(key, [["", `Any ${key}`], ...items.map(({ name }) => [name])], value, (chosen) =>
      go(here({ [key]: chosen, after: null })),
    );
  const tools = [search, filter("app", apps, app), filter("region", regions, region)];
  const heading = h("div", "heading", h("h1", "", "Databases"));
  return { title: "Databases", content: [heading, card(tools, results)] };
}

/**
 * Opens the database that has the name or once had it, or else the only one that matches.
 * @param {string} text
 */
async function open(text) {
  const { app, region } = params();
  const [{ databases }, isName] = await Promise.all([
    get("/v1/databases", { contains: text, app, region, limit: 2 }),
    // A deleted database is in no list, but its name still opens its past.
    get(historyPath(text, "timeline"), { from: "now" }).then(Boolean, () => false),
  ]);
  const names = databases.map((/** @type {{name: string}} */ db) => db.name);
  if (isName || names.includes(text) || !names.length) go(databaseLink(text));
  else if (names.length === 1) go(databaseLink(names[0]));
}

async function matches() {
  const { name: contains, app, region, after } = params();
  const query = { contains, app, region, after, limit: PAGE };
  const { databases, next } = await get("/v1/databases", query);
  if (!databases.length) {
    const advice = "If it was deleted, type its whole name and press Enter to open its past.";
    return empty("No database matches", contains ? advice : "Make one with tidewater db create.");
  }
  const line = (/** @type {{name: string, app: string?, region: string}} */ db) =>
    row([
      h("a", { href: databaseLink(db.name), className: "name" }, db.name),
      db.app ? badge(db.app) : h("span", "hint", "None"),
      db.region,
    ]);
  const pages = [
    linkButton("First page", !!after && here({ after: null })),
    linkButton("Next page", !!next && here({ after: next })),
  ];
  const footer = (after || next) && h("footer", "", h("span", "spacer"), pages);
  return [table(["Name", "App", "Home"], databases.map(line)), footer];
}
