// When the package avoids an edge that still answers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Standing } from "../../../clients/node/src/standing.js";

test("an edge is avoided from a run of stale hints until it is named as a leader", () => {
  const standing = new Standing();
  for (let replies = 1; replies <= 1000; replies++)
    if (replies % 20) standing.noteStaleHint();
    else standing.noteLeads();
  assert.equal(standing.isAside, false);
  for (let replies = 0; replies < 32; replies++) standing.noteStaleHint();
  assert.equal(standing.isAside, true);
  standing.noteLeads();
  assert.equal(standing.isAside, false);
});
