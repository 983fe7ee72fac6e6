// The address holds all of a view's state, so every view can be linked to, reloaded and gone back to.

import { withParams } from "./api.js";

/** @import {Params} from "./api.js" */

export const NAVIGATED = "navigated";
export const SIGNED_OUT = "signed-out";

/** @returns {Record<string, string | undefined>} */
export function params() {
  return Object.fromEntries(new URLSearchParams(location.search));
}

/**
 * This address with some parameters changed. Null removes one.
 * @param {Params} changes
 */
export function here(changes) {
  return withParams(location.pathname, { ...params(), ...changes });
}

/**
 * @param {string} name
 * @param {Params} [view]
 */
export function databaseLink(name, view) {
  return withParams(`/console/db/${encodeURIComponent(name)}`, view);
}

/** @param {string} address */
export function go(address, { replace = false } = {}) {
  history[replace ? "replaceState" : "pushState"](null, "", address);
  refresh();
}

export function refresh() {
  dispatchEvent(new Event(NAVIGATED));
}

/** @param {unknown} refusal Of the token, to a view that is already shown. */
export function askToSignIn(refusal) {
  dispatchEvent(new CustomEvent(SIGNED_OUT, { detail: refusal }));
}

/**
 * Returns a function that writes into the address what "latest" turned out to mean, so that a
 * copied link shows the same tomorrow. It does nothing if the user has moved on meanwhile.
 */
export function pinner() {
  let address = location.href;
  return (/** @type {Params} */ changes) => {
    if (location.href !== address) return;
    history.replaceState(null, "", here(changes));
    address = location.href;
  };
}
