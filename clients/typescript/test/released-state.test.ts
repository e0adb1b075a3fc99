import assert from "node:assert/strict";
import { cpSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { SentIds } from "../src/sent-ids.js";

const NETWORK_ID = "36f1886077c846fb85e9dcc0aae678aee496e4481120a6c773871839d711e59e";

test("refuses no ID that release 0.3.0 has sent", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "kestrel-released-state-"));
  context.after(() => rmSync(directory, { recursive: true }));
  cpSync(new URL("../../test/states/0.3.0", import.meta.url), directory, { recursive: true });
  const sentIds = new SentIds(
    { networkId: Buffer.from(NETWORK_ID, "hex"), bankId: 4, clusterId: 1 },
    join(directory, "sent-ids"),
  );
  const ids = [101, 102, 103].map((suffix) => `00000000000040008000000000000${suffix}`);

  assert.deepEqual([...(await sentIds.refuseIds(ids))], ids.slice(2));
  await sentIds.close(Infinity);
});
