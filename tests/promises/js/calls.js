// The calls that an app makes with a client of libSQL's interface, and how each one ended.

import { setTimeout as sleep } from "node:timers/promises";

/** Microseconds since 1970, by a clock that never steps. */
export const micros = () => Math.round((performance.timeOrigin + performance.now()) * 1000);

/** Writes one line for the Python side. */
export const say = (line) => process.stdout.write(`${JSON.stringify(line)}\n`);

const WAYS = {
  execute: async (client, [statement]) => [await client.execute(statement)],
  batch: (client, statements, { mode }) => client.batch(statements, mode),
  script: async (client, statements, { rolls_back }) => {
    const ending = rolls_back ? "ROLLBACK" : "COMMIT";
    await client.executeMultiple(["BEGIN IMMEDIATE", ...statements, ending].join(";\n"));
    return [];
  },
  transaction: async (client, statements, { mode, rolls_back, wait_ms }, outcome) => {
    outcome.sent_no_commit = true;
    const transaction = await client.transaction(mode);
    try {
      const results = [];
      for (const statement of statements) results.push(await transaction.execute(statement));
      if (wait_ms) await sleep(wait_ms);
      outcome.committing = micros();
      outcome.sent_no_commit = Boolean(rolls_back);
      await (rolls_back ? transaction.rollback() : transaction.commit());
      return results;
    } finally {
      transaction.close();
    }
  },
};

/** Makes one call, and never repeats it. The outcome has `results`, or a `code` and a `message`. */
export async function call(client, statements, how) {
  const outcome = { t0: micros() };
  try {
    outcome.results = await WAYS[how.way](client, statements, how, outcome);
  } catch (error) {
    Object.assign(outcome, { code: error.code || error.name, message: error.message });
  }
  return { ...outcome, t1: micros() };
}

/** A result as its columns' names and then its rows. */
export const asTable = ({ columns, rows }) => [columns, ...rows.map((row) => Array.from(row))];
