// Seeded runs of several phones. TIDEWATER_SEEDS=100..200 picks other seeds than CI's.

import assert from "node:assert/strict";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import { describe, test } from "node:test";
import { manage, regions } from "../cluster.js";
import { nodes, restart } from "../nodes.js";
import { APP } from "./packed.js";
import { Run } from "./seeded.js";

/** @import { Workspace } from "./workspace.js" */

const [FIRST, END] = (process.env.TIDEWATER_SEEDS ?? "0..12").split("..").map(Number);

/** Each is a file of the installed package, a piece of its text, and what takes that piece's place. */
const PLANTED_BUGS = {
  "every open has the same writer": [
    "database",
    "random + Math.random().toString(36).slice(2)",
    "'w'",
  ],
  "a rejection is not kept": ["outbox", "ops FROM _tidewater_outbox WHERE id = ?", "$& AND 0"],
  "a pull's mark passes for a confirmation": ["outbox", "is_applied AND is_pulled", "is_pulled"],
  "a pull doesn't undo local writes": ["outbox", "await undo(file, before)", ""],
  "a pull doesn't redo local writes": ["outbox", '"NOT is_pulled"', '"0"'],
  "REPLACE's deletes go unseen": ["file", "recursive_triggers = ON", "recursive_triggers = OFF"],
};

describe(
  "each transaction is applied once or kept, and each file ends as the home",
  { concurrency: 3 },
  () => {
    for (let seed = FIRST; seed < END; seed++) {
      test(`TIDEWATER_SEEDS=${seed}..${seed + 1}`, async (t) => {
        t.diagnostic(JSON.stringify(await Run.play(seed)));
      });
    }
  },
);

describe("the run catches a planted bug", { concurrency: 3 }, () => {
  for (const [n, [bug, [file, sound, faulty]]] of Object.entries(PLANTED_BUGS).entries()) {
    test(bug, async () => {
      const folder = `${APP}/planted-${n}`;
      cpSync(`${APP}/node_modules/@tidewater/sync`, folder, { recursive: true });
      const text = readFileSync(`${folder}/dist/${file}.js`, "utf8");
      assert.ok(text.includes(sound), `${file}.js no longer has ${sound}`);
      writeFileSync(`${folder}/dist/${file}.js`, text.replace(sound, faulty));
      const { open } = await import(`${folder}/dist/index.js`);
      const playAll = async () => {
        for (let seed = 0; seed < 12; seed++) await Run.play(seed, { open });
      };
      await assert.rejects(playAll, assert.AssertionError);
    });
  }
});

/** @param {Workspace} home */
async function leaderOf({ url, authToken }) {
  const headers = { authorization: `Bearer ${authToken}` };
  const body = JSON.stringify({ stmt: { sql: "SELECT 1" } });
  const reply = await fetch(`${url}v1/execute`, { method: "POST", headers, body });
  const found = await (await fetch(`${url}edges`, { headers })).json();
  /** @type {{id: number, url: string}[]} */
  const edges = found.edges ?? found;
  const edge = edges.find((it) => String(it.id) === reply.headers.get("tidewater-leader"));
  return (await nodes()).find((node) => edge && new URL(node.url).host === new URL(edge.url).host);
}

test("the same holds while the database moves and its leader is killed", async (t) => {
  const [near, far] = await regions();
  for (const seed of [1, 2]) {
    /** @type {Promise<unknown>} The phones go on meanwhile. */
    let underWay = Promise.resolve();
    let kills = 0;
    /** @type {(home: Workspace, step: number) => Promise<void>} */
    const disturb = async (home, step) => {
      if (step % 20 !== 10) return;
      await underWay;
      if (step === 10 || step === 90) {
        const region = step === 10 ? far : near;
        underWay = manage("POST", `/v1/databases/${home.name}/move`, { region });
      } else if (step !== 50) {
        // The phones reach it through a node of the near region, which stays up.
        let leader;
        while (!(leader = await leaderOf(home))) await home.office("SELECT 1");
        const { pid } = leader;
        setTimeout(() => process.kill(pid, "SIGKILL"), 10);
        underWay = restart(leader);
        kills++;
      }
    };
    t.diagnostic(JSON.stringify(await Run.play(seed, { disturb })));
    await underWay;
    assert.equal(kills, 2);
  }
});
