// Seeded runs of phones across random releases. TIDEWATER_SEEDS=100..400 picks other seeds than CI's.

import { describe, test } from "node:test";
import { Run } from "./releases.js";

const [FIRST, END] = (process.env.TIDEWATER_SEEDS ?? "0..4").split("..").map(Number);

describe(
  "each file answers as the home, and each transaction is applied once or kept",
  { concurrency: 4 },
  () => {
    for (let seed = FIRST; seed < END; seed++) {
      test(`TIDEWATER_SEEDS=${seed}..${seed + 1}`, async (t) => {
        t.diagnostic(JSON.stringify(await Run.play(seed)));
      });
    }
  },
);
