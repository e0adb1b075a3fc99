import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeUnsigned } from "../src/codec.js";
import { FrameDecoder } from "../src/frame-stream.js";

test("rejects a frame above 1 MiB before its content arrives", () => {
  assert.deepEqual(new FrameDecoder().decodeFrames(encodeUnsigned(1 << 20, 5)), []);
  assert.throws(() => new FrameDecoder().decodeFrames(encodeUnsigned(2 << 20, 5)), /frame length/);
});
