// Shows the view that the address names. The old one stays until the new one is whole, and a view
// that was overtaken is never shown, so the page and its address always agree in the end.

import { get, isSignedOut, scope, token } from "./api.js";
import { h, present } from "./dom.js";
import { zone } from "./format.js";
import { NAVIGATED, SIGNED_OUT, go, refresh } from "./navigation.js";
import { rememberNodes } from "./node.js";
import { database } from "./views/database/page.js";
import { databases } from "./views/databases.js";
import { overview } from "./views/overview.js";
import { query } from "./views/query.js";
import { signIn } from "./views/sign-in.js";
import { top } from "./views/top.js";
import { empty, errorNotice } from "./widgets.js";

/**
 * @typedef {object} View
 * @property {string} title
 * @property {import("./dom.js").Child[]} content
 * @property {Promise<unknown>} [pending] Work that goes on filling it in once it is shown.
 */

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const signOut = /** @type {HTMLElement} */ (document.getElementById("sign-out"));
let newest = new AbortController();
let knowsNodes = false;

/** @type {(overtaken: AbortSignal) => Promise<View>} */
async function route(overtaken) {
  const [section = "", name] = location.pathname.split("/").slice(2);
  if (section === "db") return database(decodeURIComponent(name));
  if (section === "query" || (section === "" && scope().kind === "lake")) return query(overtaken);
  if (section === "overview") return overview();
  if (section === "top") return top();
  if (section === "") return databases();
  return { title: "Not found", content: [empty("There is no such page", "Check the link.")] };
}

/** @returns {View} */
function failed(/** @type {unknown} */ error) {
  if (isSignedOut(error)) return signIn(error);
  const again = h("div", "toolbar", h("button", { onclick: refresh }, "Try again"));
  return { title: "Error", content: [errorNotice(error), again] };
}

async function show(load = route) {
  newest.abort();
  const { signal: overtaken } = (newest = new AbortController());
  main.ariaBusy = "true";
  main.className = "leaving";
  const { title, content, pending } = await load(overtaken).catch(failed);
  if (overtaken.aborted) return;

  const focused = document.activeElement?.id;
  main.replaceChildren(...present(content));
  (document.getElementById(focused ?? "") ?? main.querySelector("[autofocus]"))?.focus();
  main.className = "";
  document.title = `${title} · Tidewater`;
  signOut.hidden = !token.get();
  const section = location.pathname.replace(/\/db\/.*|\/$/, "");
  for (const link of document.querySelectorAll("#top nav a")) {
    link.ariaCurrent = link.getAttribute("href") === section ? "page" : null;
  }
  learnNodes();
  await pending?.catch((error) => {
    if (!overtaken.aborted) void show(async () => failed(error));
  });
  if (!overtaken.aborted) main.ariaBusy = "false";
}

/** Once this node has stopped, it is too late to ask it for the others. */
function learnNodes() {
  if (knowsNodes || scope().kind === "lake") return;
  knowsNodes = true;
  get("/v1/cluster").then(
    ({ nodes }) => rememberNodes(nodes),
    () => (knowsNodes = false),
  );
}

function offerZones() {
  const picker = /** @type {HTMLSelectElement} */ (document.getElementById("zone"));
  const names = new Set([zone.get(), "UTC", ...Intl.supportedValuesOf("timeZone")]);
  picker.append(...[...names].map((value) => h("option", { value }, value.replaceAll("_", " "))));
  picker.onchange = () => {
    zone.set(picker.value);
    refresh();
  };
}

document.addEventListener("click", (event) => {
  const link = event.target instanceof Element && event.target.closest("a[href^='/console']");
  if (!link || event.button || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  go(link.getAttribute("href") ?? "");
});
/** Leaves nothing that was typed for the next person. */
function leave() {
  sessionStorage.clear();
  location.reload();
}

signOut.onclick = () => {
  token.forget();
  leave();
};
token.onForgotten(leave);
for (const type of ["popstate", NAVIGATED]) addEventListener(type, () => show());
addEventListener(SIGNED_OUT, (event) => {
  if (event instanceof CustomEvent) show(async () => signIn(event.detail));
});
offerZones();
show();
