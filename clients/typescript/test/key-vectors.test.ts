// The Java SDK's KeyVectorsTest reads the same vectors.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { computeContentDigest } from "../src/content.js";
import { deriveCorrectionId, deriveUetrLinkId } from "../src/entry.js";
import { findNameKey } from "../src/history.js";
import { createItem, NO_CONTENT, type Item } from "../src/transfer.js";

const vectors = readFileSync(new URL("../../../../docs/key-vectors.txt", import.meta.url), "utf8")
  .split("\n")
  .map((line) => line.split(" "));

function parseId(id: string): Item {
  return createItem({ ...NO_CONTENT, id });
}

const derivations: Record<string, (...fields: string[]) => string | undefined> = {
  uuid(text) {
    try {
      return parseId(text).id;
    } catch (error) {
      assert.ok(error instanceof RangeError);
      return undefined;
    }
  },
  first_release_key: (id) => findNameKey(parseId(id)),
  link: (id, linkIndex) => deriveUetrLinkId(parseId(id).id, Number(linkIndex)),
  correction: (id) => deriveCorrectionId(parseId(id).id),
  content_digest: (payer, payee, amount, currency, reference, details) =>
    computeContentDigest(
      createItem({
        id: "0".repeat(32),
        payerAccount: BigInt(payer),
        payeeAccount: BigInt(payee),
        amount: BigInt(amount),
        currency,
        reference: Buffer.from(reference),
        detailsHash: details ? Buffer.from(details, "hex") : undefined,
      }),
    ).toString("hex"),
};

for (const [name, deriveKey] of Object.entries(derivations)) {
  test(`derives the expected keys for ${name}`, () => {
    const cases = vectors.filter(([derivation]) => derivation === name);
    assert.notEqual(cases.length, 0);
    for (const [, input, expected] of cases) {
      assert.equal(deriveKey(...input!.split(",")) ?? "none", expected!.replaceAll("-", ""), input);
    }
  });
}
