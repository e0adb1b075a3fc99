import { parse } from "smol-toml";
import {
  ByteReader,
  encodeI64,
  encodeList,
  encodeString,
  encodeUnsigned,
  VERSION,
} from "./codec.js";
import { readConfiguration, type Configuration } from "./configuration.js";
import { computeHash, Domain } from "./crypto.js";

interface OperatorsTable {
  threshold: number;
  keys: string[];
}

interface VoterTable {
  name: string;
  identity_key: string;
  peer_address: string;
  api_address: string;
  signing_keys: [string, ...string[]];
}

interface GenesisTable {
  name: string;
  network_id: string;
  /** Absent before rules version 4. */
  rules_version?: number;
  /** Region names; present only if some region is no acceptor. */
  acceptors?: string[];
  /** Base64; present only after a recovery. */
  recovery?: string;
  snapshot_interval: { entries: number; ms: number };
  operators: OperatorsTable;
  regions: { name: string; engine: string; operators: OperatorsTable; voters: VoterTable[] }[];
}

/** The trust anchor of a network. */
export interface Genesis {
  networkId: Buffer;
  /** Each region's configuration of epoch 0, by name. */
  regions: Map<string, Configuration>;
  /** Present if the network continues the ledger of an earlier one. */
  recovery?: Recovery;
}

export interface Recovery {
  /** For each earlier network, oldest first: its receipts from this position on are lost. */
  firstVoidPositions: bigint[];
  /** The network in which the ledger began. */
  firstNetworkId: Buffer;
}

const HASH_BYTES = 32;

/** Parses the text of a genesis file, and checks that it hashes to its `network_id`. */
export function parseGenesis(toml: string): Genesis {
  const table = parse(toml) as unknown as GenesisTable;
  const networkId = computeHash(Domain.Genesis, encodeGenesis(table));
  if (networkId.toString("hex") !== table.network_id) {
    throw new Error(
      `network_id=${table.network_id}, expected the hash of the content, ` +
        `${networkId.toString("hex")}; use an unedited copy of the genesis file`,
    );
  }
  const regions = new Map<string, Configuration>();
  table.regions.forEach((region, clusterId) => {
    const voters = region.voters.map((voter) => ({
      identityKey: parseKey(voter.identity_key),
      apiAddress: voter.api_address,
      signingKey: parseKey(voter.signing_keys[0]),
      complete: true,
    }));
    regions.set(region.name, { clusterId, epoch: 0n, voters });
  });
  return table.recovery === undefined
    ? { networkId, regions }
    : { networkId, regions, recovery: parseRecovery(table.recovery) };
}

function parseRecovery(base64: string): Recovery {
  return readRecovery(new ByteReader(Buffer.from(base64, "base64")));
}

function readRecovery(reader: ByteReader): Recovery {
  const firstVoidPosition = reader.readU64();
  reader.readRaw(HASH_BYTES);
  const firstNetworkId = reader.readRaw(HASH_BYTES);
  const earlier = skipToRecovery(reader) ? readRecovery(reader).firstVoidPositions : [];
  return { firstVoidPositions: [...earlier, firstVoidPosition], firstNetworkId };
}

/** Reads an encoded genesis up to its recovery, and returns whether it has one. */
function skipToRecovery(reader: ByteReader): boolean {
  const version = reader.readU8();
  if (version < 3) {
    return false;
  }
  const readKeys = () => reader.readList(() => reader.readRaw(HASH_BYTES));
  const readOperators = () => [reader.readU8(), readKeys()];
  const readVoter = () => [
    reader.readString(),
    reader.readRaw(HASH_BYTES),
    reader.readString(),
    reader.readString(),
    readKeys(),
  ];
  reader.readU16();
  reader.readString();
  reader.readU64();
  reader.readU64();
  readOperators();
  reader.readList(() => [
    reader.readString(),
    reader.readString(),
    readOperators(),
    reader.readList(readVoter),
  ]);
  if (version === 3) {
    return true;
  }
  reader.readList(() => reader.readU16());
  return reader.readU8() === 1;
}

/** Returns the API addresses in the text of a `bootstrap.txt`, for `seedAddresses`. */
export function parseBootstrapList(text: string): string[] {
  return text.split("\n").flatMap((line, index) => {
    const fields = line.replace(/#.*/s, "").match(/\S+/g) ?? [];
    if (fields.length > 0 && (fields.length > 3 || !/.:\d+$/.test(fields[1] ?? ""))) {
      throw new Error(
        `bootstrap.txt: line ${index + 1}: expected REGION API_HOST:PORT [PEER_HOST:PORT]`,
      );
    }
    return fields.slice(1, 2);
  });
}

/** Returns the `trustedConfiguration` of `region` in the text of a `pins.txt`, if it has one. */
export function parsePin(
  text: string,
  genesis: Genesis,
  region: string,
): Configuration | undefined {
  for (const line of text.split("\n")) {
    const [name, networkId, encoded = ""] = line.trim().split(/\s+/);
    if (name === region && networkId === genesis.networkId.toString("hex")) {
      return readConfiguration(new ByteReader(Buffer.from(encoded, "base64")));
    }
  }
  return undefined;
}

function parseKey(hex: string): Buffer {
  if (typeof hex !== "string" || !/^[0-9a-f]{64}$/i.test(hex)) {
    throw new Error(
      `key="${hex}", expected 64 hexadecimal digits; use an unedited copy of the genesis file`,
    );
  }
  return Buffer.from(hex, "hex");
}

function encodeGenesis(table: GenesisTable): Buffer {
  const regions = table.regions.map((region) =>
    Buffer.concat([
      encodeString(region.name),
      encodeString(region.engine),
      encodeOperators(region.operators),
      encodeList(region.voters.map(encodeVoter)),
    ]),
  );
  return Buffer.concat([
    table.rules_version === undefined
      ? VERSION
      : Buffer.concat([
          Buffer.of(table.acceptors !== undefined ? 4 : table.recovery === undefined ? 2 : 3),
          encodeUnsigned(table.rules_version, 2),
        ]),
    encodeString(table.name),
    encodeI64(BigInt(table.snapshot_interval.entries)),
    encodeI64(BigInt(table.snapshot_interval.ms)),
    encodeOperators(table.operators),
    encodeList(regions),
    encodeAcceptors(table),
    Buffer.from(table.recovery ?? "", "base64"),
  ]);
}

/** Encodes the fields that format version 4 has between the regions and the recovery. */
function encodeAcceptors(table: GenesisTable): Buffer {
  if (table.acceptors === undefined) {
    return Buffer.alloc(0);
  }
  const names = table.acceptors;
  const clusterIds = table.regions.flatMap((region, clusterId) =>
    names.includes(region.name) ? [encodeUnsigned(clusterId, 2)] : [],
  );
  return Buffer.concat([encodeList(clusterIds), Buffer.of(table.recovery === undefined ? 0 : 1)]);
}

function encodeOperators(operators: OperatorsTable): Buffer {
  return Buffer.concat([Buffer.of(operators.threshold), encodeList(operators.keys.map(parseKey))]);
}

function encodeVoter(voter: VoterTable): Buffer {
  return Buffer.concat([
    encodeString(voter.name),
    parseKey(voter.identity_key),
    encodeString(voter.peer_address),
    encodeString(voter.api_address),
    encodeList(voter.signing_keys.map(parseKey)),
  ]);
}
