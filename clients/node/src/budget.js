// Bounds what one process asks of one edge, so that it doesn't swamp an edge that is already failing.
//
// A repeat takes one unit, and gets it back if it is answered. So a failover, whose repeats succeed,
// never runs short. While they fail, they are held to a share of the requests that this edge answers.

const MOST = 1000;
const FOR_EACH_ANSWER = 0.2;
const EACH_MS = 0.1;
/** Further requests fail at once, so that one edge's backlog can't take the whole process. */
const MOST_UNDER_WAY = 50_000;

export class Budget {
  #left = MOST;
  #countedAt = performance.now();
  #underWay = 0;

  /**
   * Says whether a new request may start. If so, its end must lead to `leave`.
   * @param {boolean} isInTransaction The others may be waiting for that transaction to end.
   */
  enter(isInTransaction) {
    if (this.#underWay >= MOST_UNDER_WAY && !isInTransaction) return false;
    this.#underWay++;
    return true;
  }

  leave() {
    this.#underWay--;
  }

  takeRepeat() {
    const now = performance.now();
    this.#add((now - this.#countedAt) * EACH_MS);
    this.#countedAt = now;
    if (this.#left < 1) return false;
    this.#left--;
    return true;
  }

  /** @param {Budget | undefined} payer That which paid for the try, if it was a repeat. */
  noteAnswer(payer) {
    this.#add(FOR_EACH_ANSWER);
    if (payer) payer.#add(1);
  }

  /** @param {number} units */
  #add(units) {
    this.#left = Math.min(this.#left + units, MOST);
  }
}
