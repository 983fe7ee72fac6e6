// Keeps the tries that are sent again from swamping a cluster that is already failing.
//
// A repeat takes one unit, and gets it back if it is answered. So a failover, whose repeats succeed,
// never runs short. While they fail, they are held to a share of the requests that are answered.

const MOST = 1000;
const FOR_EACH_ANSWER = 0.2;
const EACH_MS = 0.1;

export class RetryBudget {
  #left = MOST;
  #countedAt = performance.now();

  take() {
    const now = performance.now();
    this.#add((now - this.#countedAt) * EACH_MS);
    this.#countedAt = now;
    if (this.#left < 1) return false;
    this.#left--;
    return true;
  }

  /** @param {boolean} wasRepeat */
  noteAnswer(wasRepeat) {
    this.#add(FOR_EACH_ANSWER + Number(wasRepeat));
  }

  /** @param {number} units */
  #add(units) {
    this.#left = Math.min(this.#left + units, MOST);
  }
}
