// Shows the view that the address names. The old one stays until the new one is whole, and a view
// that was overtaken is never shown, so the page and its address always agree in the end.

import { Refusal, scope, token } from "./api.js";
import { h, present } from "./dom.js";
import { zone } from "./format.js";
import { NAVIGATED, go, refresh } from "./navigation.js";
import { database } from "./views/database/page.js";
import { databases } from "./views/databases.js";
import { overview } from "./views/overview.js";
import { query } from "./views/query.js";
import { signIn } from "./views/sign-in.js";
import { empty, errorNotice } from "./widgets.js";

/** @typedef {{title: string, content: import("./dom.js").Child[], refreshMs?: number}} View */

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const signOut = /** @type {HTMLElement} */ (document.getElementById("sign-out"));
let newest = 0;

/** @returns {Promise<View>} */
async function route() {
  const [section = "", name] = location.pathname.split("/").slice(2);
  if (section === "db") return database(decodeURIComponent(name));
  if (section === "query" || (section === "" && scope().kind === "lake")) return query();
  if (section === "overview") return overview();
  if (section === "") return databases();
  return { title: "Not found", content: [empty("There is no such page", "Check the link.")] };
}

/** @returns {View} */
function failed(/** @type {unknown} */ error) {
  if (error instanceof Refusal && error.code === "UNAUTHORIZED") return signIn(error);
  return { title: "Error", content: [errorNotice(error)] };
}

async function show(quietly = false) {
  const turn = ++newest;
  main.ariaBusy = String(!quietly);
  const { title, content, refreshMs } = await route().catch(failed);
  if (turn !== newest) return;

  const focused = document.activeElement?.id;
  main.replaceChildren(...present(content));
  (document.getElementById(focused ?? "") ?? main.querySelector("[autofocus]"))?.focus();
  main.ariaBusy = "false";
  document.title = `${title} · Tidewater`;
  signOut.hidden = !token.get();
  const section = location.pathname.replace(/\/db\/.*|\/$/, "");
  for (const link of document.querySelectorAll("#top nav a")) {
    link.ariaCurrent = link.getAttribute("href") === section ? "page" : null;
  }
  if (refreshMs) setTimeout(() => turn === newest && show(true), refreshMs);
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
signOut.onclick = () => {
  token.forget();
  location.reload();
};
for (const type of ["popstate", NAVIGATED]) addEventListener(type, () => show());
offerZones();
show();
