// Asks for a token, in place of whichever view needed one. The address stays, so links survive it.

import { token } from "../api.js";
import { h } from "../dom.js";
import { refresh } from "../navigation.js";
import { errorNotice, field } from "../widgets.js";

/** @param {unknown} refusal */
export function signIn(refusal) {
  const rejected = token.get() !== null;
  token.forget();
  const input = { type: "password", ariaLabel: "Token", placeholder: "Token", autofocus: true };
  const form = field({ ...input, required: true, pattern: "\\s*[\\w.\\-]+\\s*" }, (text) => {
    token.set(text);
    refresh();
  });
  form.append(h("button", "primary", "Sign in"));
  const command = (/** @type {string} */ scope) => h("code", "", `tidewater token create ${scope}`);
  const content = h(
    "section",
    "card sign-in",
    h("h1", "", "Sign in"),
    h("p", "", "Paste your token. It stays in this browser until you sign out."),
    form,
    rejected && errorNotice(refusal),
    h("p", "hint", "An operator makes one for support with ", command("--support")),
    h("p", "hint", "and for an analyst with ", command("--lake APP")),
  );
  return { title: "Sign in", content: [content] };
}
