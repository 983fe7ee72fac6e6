// The small parts that several views use.

import { Refusal, isSignedOut, resolveMoment } from "./api.js";
import { h } from "./dom.js";
import { askToSignIn } from "./navigation.js";

/** @import {Child} from "./dom.js" */

/** @param {unknown} error */
export function errorNotice(error) {
  const text = error instanceof Error ? error.message : String(error);
  const code = error instanceof Refusal && error.code && h("code", "", error.code);
  return h("div", { className: "notice bad", role: "alert" }, h("span", "sentence", text), code);
}

/**
 * A part of a page that may fail without taking the rest along. A bad token does take it along.
 * @param {Promise<Child | Child[]>} content
 */
export async function orError(content) {
  return content.catch((error) => {
    if (isSignedOut(error)) throw error;
    return errorNotice(error);
  });
}

/**
 * @param {string} title
 * @param {string} advice
 */
export function empty(title, advice) {
  return h("div", "empty", h("strong", "", title), h("p", "", advice));
}

/**
 * @param {Child | Child[]} heading
 * @param {...(Child | Child[])} content
 */
export function card(heading, ...content) {
  return h("section", "card", heading && h("header", "", heading), ...content);
}

/**
 * @param {string} text
 * @param {string} tone
 */
export function badge(text, tone = "") {
  return h("span", `badge ${tone}`, text);
}

/**
 * @param {string} label
 * @param {string | false} href False to show it as unavailable.
 */
export function linkButton(label, href) {
  if (href) return h("a", { className: "button", href }, label);
  return h("button", { disabled: true }, label);
}

/**
 * A button that waits for its work, and shows a failure beneath itself.
 * @param {string} label
 * @param {(button: HTMLButtonElement) => Promise<unknown>} work
 */
export function action(label, work, className = "") {
  const button = h("button", { type: "button", className }, label);
  const holder = h("span", "anchor", button);
  button.onclick = async () => {
    button.disabled = true;
    await work(button).catch((error) => showBeneath(holder, error));
    button.disabled = false;
  };
  return holder;
}

/**
 * @param {HTMLElement} holder
 * @param {unknown} error
 */
function showBeneath(holder, error) {
  if (isSignedOut(error)) return askToSignIn(error);
  popUp(holder, errorNotice(error));
}

/**
 * Shows a notice beneath the holder of a button or a field, until the user goes on.
 * @type {(holder: HTMLElement, notice: HTMLElement) => void}
 */
export function popUp(holder, notice) {
  const popup = h("div", "popup", notice);
  holder.querySelector(".popup")?.remove();
  holder.append(popup);
  const dismiss = (/** @type {Event} */ event) =>
    event.composedPath().includes(popup) || popup.remove();
  for (const type of ["pointerdown", "input"]) addEventListener(type, dismiss, { once: true });
}

export function copyLinkButton() {
  return action("Copy link", async (button) => {
    await navigator.clipboard.writeText(location.href);
    button.textContent = "Copied";
    setTimeout(() => (button.textContent = "Copy link"), 1500);
  });
}

/**
 * @param {Record<string, any>} properties Those of the input, with `ariaLabel` as its name.
 * @param {(text: string) => unknown} submit
 */
export function field(properties, submit) {
  const input = h("input", { autocomplete: "off", spellcheck: false, ...properties });
  const form = h("form", "anchor field", input);
  form.onsubmit = async (event) => {
    event.preventDefault();
    try {
      await submit(input.value.trim());
    } catch (error) {
      showBeneath(form, error);
    }
  };
  return form;
}

/**
 * @param {string} id
 * @param {string} label
 * @param {(moment: string) => void} choose
 * @param {string} [shown] A record of the database that is shown, which a typed one is of too.
 */
export function momentField(id, label, choose, shown = "r1") {
  const placeholder = `${label}, like “tuesday 14:03”`;
  return field({ id, ariaLabel: label, placeholder, required: true }, async (text) => {
    const moment = await resolveMoment(text);
    choose(/^r\d+$/.test(moment) ? shown.replace(/^r\d+/, moment) : moment);
  });
}

/**
 * @param {string} label
 * @param {string[][]} options Each is a value and its text.
 * @param {string} value
 * @param {(value: string) => void} choose
 */
export function select(label, options, value, choose) {
  const items = options.map(([value, text]) => h("option", { value }, text ?? value));
  const element = h("select", { ariaLabel: label, value }, items);
  element.onchange = () => choose(element.value);
  return element;
}

/** @param {number} share From 0 to 1. */
export function meter(share, tone = "") {
  return h(
    "span",
    `meter ${tone}`,
    h("span", { style: { width: `${Math.min(share, 1) * 100}%` } }),
  );
}
