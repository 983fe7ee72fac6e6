// The dialog that makes a restore. However that ends, it says only what the cluster has confirmed.

import { Refusal, historyPath, post, remove } from "../../api.js";
import { h, present } from "../../dom.js";
import { go, refresh } from "../../navigation.js";
import { errorNotice } from "../../widgets.js";

/** @import {Child} from "../../dom.js" */

/**
 * @typedef {object} Options
 * @property {string} name
 * @property {object} request
 * @property {number} previewed The last record that the preview knew of.
 * @property {string} warning
 * @property {(restored: {lsn: number, wasCancelled: boolean, tables?: any[]}) => HTMLElement?} onRestored
 * It gives the outcome's notice if the user has left the page that would have shown that.
 */

const WRITTEN_TO = /written to since the preview/;

/** @param {Options} options */
export function confirmation({ name, request, previewed, warning, onRestored }) {
  const path = historyPath(name, "restore");
  const [status, buttons] = [h("div", "stack"), h("div", "toolbar")];
  const title = h("h2", "", `Restore ${name}?`);
  const dialog = h("dialog", "", title, h("p", "", warning), status, buttons);
  /** @type {string | undefined} The id of the restore whose outcome isn't known yet. */
  let running;
  let isCancelled = false;

  /** @type {(notes: Child[], ...actions: Child[]) => void} */
  const show = (notes, ...actions) => {
    status.replaceChildren(...present(notes));
    buttons.replaceChildren(h("span", "spacer"), ...present(actions));
    // The user may have left its page while the restore ran, and must still learn how that ended.
    if (notes.length > 0 && !dialog.isConnected) {
      dialog.removeAttribute("open");
      document.body.append(dialog);
      dialog.showModal();
    }
    buttons.querySelector("button")?.focus();
  };
  const button = (/** @type {string} */ label, /** @type {() => void} */ onclick, className = "") =>
    h("button", { onclick, className }, label);
  const note = (/** @type {string} */ text, tone = "accent") =>
    h("div", { className: `notice ${tone}`, role: "status" }, text);
  const cancel = () => button("Cancel", stop);
  const address = location.href;
  const again = () =>
    button("Preview again", () => {
      dialog.close();
      if (location.href === address) refresh();
      else go(address);
    });

  /** @type {(id: string, reply: {applied: boolean, lsn: number, tables?: any[]}, otherwise: Child) => void} */
  const finish = (id, { applied, lsn, tables }, otherwise) => {
    if (running !== id) return;
    running = undefined;
    if (!applied) return show([otherwise], button("Close", stop), again());
    const notice = onRestored({ lsn, wasCancelled: isCancelled, ...(tables && { tables }) });
    if (!notice) return;
    notice.onclick = ({ target }) => target instanceof HTMLAnchorElement && dialog.close();
    show([notice], button("Close", stop));
  };

  /** Stops the restore if it can still be stopped, and learns for sure whether it was made. */
  const settle = (/** @type {string} */ id, /** @type {Child} */ otherwise) =>
    remove(`${path}/${id}`).then(
      (reply) => finish(id, reply, otherwise),
      (error) => {
        const unknown = note("It isn't known yet whether the restore was made.", "warn");
        const retry = button("Find out", () => settle(id, otherwise));
        const close = button("Close", () => dialog.close());
        if (running === id) show([unknown, errorNotice(error)], close, retry);
      },
    );

  function stop() {
    if (!running) return dialog.close();
    isCancelled = true;
    show([note("Cancelling…")]);
    void settle(running, note(`Cancelled. ${name} is unchanged.`));
  }

  /** @param {number} [ifLsn] */
  async function start(ifLsn) {
    const id = crypto.getRandomValues(new Uint32Array(4)).join("-");
    [running, isCancelled] = [id, false];
    show([note("Restoring…")], cancel());
    try {
      const reply = await post(path, { ...request, id, if_lsn: ifLsn, limit: 0 });
      const isStuck = reply.tables.some((/** @type {any} */ table) => table.left_out > 0);
      const cause = isStuck ? "None of the rows can be put back" : "Nothing differs any more";
      finish(id, reply, note(`${cause}, so nothing was written.`));
    } catch (error) {
      if (isCancelled || running !== id) return;
      if (!(error instanceof Refusal) || ["", "OUTCOME_UNKNOWN"].includes(error.code)) {
        return settle(id, note(`The restore was cut short. ${name} is unchanged.`, "warn"));
      }
      running = undefined;
      const anyway =
        WRITTEN_TO.test(error.message) && button("Restore anyway", () => start(), "danger");
      show([errorNotice(error)], cancel(), again(), anyway);
    }
  }

  const offer = () =>
    show(
      [],
      cancel(),
      button("Restore", () => start(previewed), "danger"),
    );
  // The Escape key closes a dialog whatever its page wants, if it is pressed twice.
  dialog.oncancel = (event) => {
    if (running) event.preventDefault();
    stop();
  };
  dialog.onclose = () => {
    if (dialog.parentElement === document.body) dialog.remove();
    if (!running) offer();
  };
  offer();
  return dialog;
}
