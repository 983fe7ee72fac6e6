// The console shows a real in one way, whichever kind of reply brought it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHrana, kindOf, parseExactly, toText } from "../../../crates/console/web/values.js";

test("infinite and odd reals stay reals, with their signs", () => {
  const sent = ["1e999", "-1e999", "-0.0", "5e-324", "1e21", "7.0"];
  const cells = sent.map((real) => fromHrana(parseExactly(`{"type":"float","value":${real}}`)));
  assert.deepEqual(cells.map(toText), ["inf", "-inf", "-0.0", "5e-324", "1e+21", "7.0"]);
  assert.deepEqual(new Set(cells.map(kindOf)), new Set(["real"]));
  assert.deepEqual(parseExactly(`[9e999, -9e999, {"real": "inf"}]`).map(toText), [
    "inf",
    "-inf",
    "inf",
  ]);
});
