// The tries of one request that were too slow to wait for, and may still be answered.
//
// Behind a balancer, a slow statement looks like a stalled edge. So such a try stays open while the
// next is sent, and the first answer counts.

import { distrust, mayRepeat } from "./verdict.js";

/** @import { Kind } from "./kind.js" */
/** @import { Late, Message, Reply } from "./message.js" */

export class Lingering {
  /** @type {Reply | undefined} */
  answered;
  /** @type {Promise<Reply>} */
  answer;
  /** @type {Late[]} */
  #tries = [];
  #end = new AbortController();
  /** @type {(reply: Reply) => void} */
  #take = () => {};

  /**
   * @param {Kind} kind
   * @param {Message} message
   */
  constructor(kind, message) {
    this.answer = new Promise((resolve) => {
      this.#take = (given) => {
        const reply = distrust(kind, message, given);
        if (!mayRepeat(kind, reply)) resolve((this.answered ??= reply));
      };
    });
  }

  get count() {
    return this.#tries.length;
  }

  /** @param {Late} late */
  add(late) {
    this.#tries.push(late);
    late.reply.then(this.#take);
  }

  /**
   * The message for a further try, which `cancel` ends too.
   * @param {Message} message
   * @returns {Message}
   */
  guard(message) {
    const signals = [this.#end.signal, ...(message.signal ? [message.signal] : [])];
    return { ...message, signal: AbortSignal.any(signals) };
  }

  cancel() {
    this.#end.abort();
    this.#tries.forEach((late) => late.cancel());
  }
}
