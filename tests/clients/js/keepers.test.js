// The package must pick the same keeper as the edges do. `crates/catalog/src/keepers.rs` has the same names.

import assert from "node:assert/strict";
import { test } from "node:test";
import { keeperOf } from "../../../clients/node/src/keepers.js";

test("a name's keeper is the one that the edges pick", () => {
  const nodes = Array.from({ length: 48 }, (_, at) => at + 1);
  const keepers = ["acme", "workspace-1", "workspace-2"].map((name) => keeperOf(name, nodes));
  assert.deepEqual(keepers, [8, 1, 20]);
});
