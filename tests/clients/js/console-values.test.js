// The console shows a real in one way, whichever kind of reply brought it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { number } from "../../../crates/console/web/format.js";
import { tellApart } from "../../../crates/console/web/grid.js";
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

test("a small rate doesn't read as none", () => {
  assert.deepEqual([0, 0.02, 0.4, 12.4].map(number), ["0", "<0.1", "0.4", "12"]);
});

test("a change shows, however late or faint it is", () => {
  assert.deepEqual(tellApart("a b", "a  b", false), ["a␣b", "a␣␣b"]);
  assert.deepEqual(tellApart("a\nb", "a\u00a0b", true), ["a\\nb", "a\\u{a0}b"]);
  const [long, shown] = ["x".repeat(400), `…${"x".repeat(16)}`];
  assert.deepEqual(tellApart(`${long}1`, `${long}2`, false), [`${shown}1`, `${shown}2`]);
  assert.deepEqual(tellApart(`${long}1`, "Fix it", true), [`${long}1`, "Fix it"]);
});
