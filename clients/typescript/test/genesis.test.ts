import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { stringify } from "smol-toml";
import { BankClient, parseGenesis } from "../src/index.js";

const KEY = "ab".repeat(32);

function formatGenesis(networkId: string, signingKeys: string[]): string {
  const operators = { threshold: 1, keys: [KEY] };
  const voter = {
    name: "home-1",
    identity_key: KEY,
    peer_address: "localhost:1",
    api_address: "localhost:2",
    signing_keys: signingKeys,
  };
  return stringify({
    name: "test",
    network_id: networkId,
    snapshot_interval: { entries: 1, ms: 1 },
    operators,
    regions: [{ name: "home", engine: "pbft", operators, voters: [voter] }],
  });
}

test("rejects a key of another length, although the file keeps its hash", () => {
  const networkId = "20a6cf5f7f342469a6d3002e22fcd9d011eefd24c8d1ad8bf2b2446142636a06";
  parseGenesis(formatGenesis(networkId, [KEY, KEY.toUpperCase()]));

  for (const keys of [
    [KEY.slice(2), `ab${KEY}`],
    [KEY, `${KEY}a`],
    [`${KEY}zz`, KEY],
  ]) {
    assert.throws(() => parseGenesis(formatGenesis(networkId, keys)), /64 hexadecimal digits/);
  }
});

test("needs the first void position to open a recovered network", () => {
  const genesis = parseGenesis(
    readFileSync(new URL("../../test/states/recovered-genesis.toml", import.meta.url), "utf8"),
  );
  const { privateKey } = generateKeyPairSync("ed25519");
  const options = { genesis, region: "lagos", bankId: 1, keyId: 0, privateKey };

  assert.deepEqual(genesis.recovery?.firstVoidPositions, [4n, 10n]);
  assert.equal(
    genesis.recovery.firstNetworkId.toString("hex"),
    "a692ea463b64b99ba943e5d8badf0b372f95e635b69fda9de7f324cc00c6cbd7",
  );
  assert.throws(() => new BankClient(options), /firstVoidPositions=undefined, expected 4,10/);
});

test("reads a genesis that names its acceptors, and refuses other ones", () => {
  const path = new URL("../../test/states/acceptors-genesis.toml", import.meta.url);
  const text = readFileSync(path, "utf8");

  assert.deepEqual([...parseGenesis(text).regions.keys()], ["lagos", "sydney"]);
  assert.throws(() => parseGenesis(text.replace('["sydney"]', '["lagos"]')), /network_id/);
});
