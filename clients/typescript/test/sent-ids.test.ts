import assert from "node:assert/strict";
import { test } from "node:test";
import { SentIds } from "../src/sent-ids.js";

test("forgets an ID only by an absence after its latest expiry", () => {
  const sentIds = new SentIds();
  sentIds.markSent("a", 200n);
  sentIds.markSent("a", 100n);

  sentIds.markAbsent("a", 200n);
  assert.ok(sentIds.hasId("a"));
  sentIds.markAbsent("a", 201n);
  assert.ok(!sentIds.hasId("a"));
});

test("keeps IDs beyond its limit, even after an absence for a later request", () => {
  const sentIds = new SentIds(10);
  const ids = Array.from({ length: 100 }, (_, index) => String(index));
  ids.forEach((id) => sentIds.markSent(id, 200n));

  sentIds.markSent("0", 100n);
  sentIds.markAbsent("0", 101n);

  assert.ok(ids.every((id) => sentIds.hasId(id)));
  assert.ok(!sentIds.hasId("unsent"));
});
