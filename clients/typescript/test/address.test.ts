import assert from "node:assert/strict";
import { test } from "node:test";
import { parseAddress } from "../src/frame-stream.js";

test("parses every address that a configuration can list", () => {
  assert.deepEqual(parseAddress("[::1]:7200"), { host: "::1", port: 7200 });
  assert.deepEqual(parseAddress("[1:2]:7200"), { host: "1:2", port: 7200 });
  assert.deepEqual(parseAddress("frankfurt_5:7200"), { host: "frankfurt_5", port: 7200 });
});
