import { generateKeyPairSync } from "node:crypto";
import { EventEmitter, once } from "node:events";
import type { TestContext } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { Cluster } from "../src/cluster.js";
import { ByteReader, encodeI64, encodeList, encodeUnsigned, VERSION } from "../src/codec.js";
import { encodeEpochId } from "../src/configuration.js";
import { computeHash, Domain, SigningContext } from "../src/crypto.js";
import type { ClientFrame, Failure, ProvenEntries } from "../src/frames.js";
import { deriveUetrLinkId } from "../src/entry.js";
import { BankClient, ResultCode, type BankClientOptions } from "../src/index.js";
import { encodeItem, Kind, listKeys, readItem, type Item } from "../src/transfer.js";
import { extendStateTimeout } from "./state-timeout.js";

const EPOCH_ID = { clusterId: 0, epoch: 0n };
const REQUEST_COUNT_OFFSET = 19;
const GENERATIONS_BYTES = 8;

/** A region of one voter in place of the sessions. */
export class ScriptedRegion extends EventEmitter {
  /** The IDs of each request so far. Each emits "request". */
  readonly requests: string[][] = [];
  /** The encoded item, result code and first link of the entry that recorded each key. */
  readonly ledger = new Map<string, Buffer>();
  paymentCount = 0;
  private recovery: BankClientOptions["genesis"]["recovery"];
  isBankMigrated = true;
  hasBankStartedMigrated = true;
  lookupCount = 0;
  extraDelayMillis = 0;
  refusal: Failure | null = null;
  /** Whether it leaves requests and look-ups unanswered. */
  isSilent = false;
  /** Whether a look-up sees only the first `minSize` keys. */
  isLagging = false;
  private readonly signing = new SigningContext(Buffer.alloc(32));
  private readonly keys = generateKeyPairSync("ed25519");

  constructor(private readonly context: TestContext) {
    super();
    context.mock.method(Cluster.prototype, "confirmConfiguration", () => yieldToEventLoop());
    context.mock.method(Cluster.prototype, "listVoterStatuses", () => [
      {
        session: this,
        chainTimeMillis: 1n,
        extraDelayMillis: this.extraDelayMillis,
        refusal: this.refusal,
        isBankMigrated: this.isBankMigrated,
        hasBankStartedMigrated: this.hasBankStartedMigrated,
      },
    ]);
  }

  openClient(overrides: Partial<BankClientOptions> = {}): BankClient {
    return extendStateTimeout(this.openUnmodifiedClient(overrides));
  }

  /** Opens a client whose genesis has one recovery. */
  openRecoveredClient(): BankClient {
    const firstVoidPositions = [BigInt(this.ledger.size)];
    this.recovery = { firstVoidPositions, firstNetworkId: this.signing.networkId };
    return this.openClient({ firstVoidPositions });
  }

  openUnmodifiedClient(overrides: Partial<BankClientOptions> = {}): BankClient {
    const key = this.keys.publicKey.export({ type: "spki", format: "der" }).subarray(-32);
    const voters = [{ identityKey: key, signingKey: key, apiAddress: "", complete: true }];
    const regions = new Map([["home", { ...EPOCH_ID, voters }]]);
    const client = new BankClient({
      genesis: { networkId: this.signing.networkId, regions, recovery: this.recovery },
      region: "home",
      bankId: 1,
      keyId: 0,
      privateKey: this.keys.privateKey,
      ...overrides,
    });
    this.context.after(() => client.close());
    return client;
  }

  /** Records the new keys of `item` as the ledger does. */
  recordItem(item: Item, firstResult: number = ResultCode.Ok): void {
    const keys = listKeys(item);
    const recordedIndex = keys.findIndex((key) => this.ledger.has(key));
    const resultCode = recordedIndex < 0 ? firstResult : ResultCode.DuplicateId + recordedIndex;
    let linkIndex = 0;
    if (recordedIndex === 1 && !item.hasDerivedId) {
      while (this.ledger.has(deriveUetrLinkId(keys[1]!, linkIndex))) {
        linkIndex++;
      }
      keys.push(deriveUetrLinkId(keys[1]!, linkIndex));
    }
    const entry = Buffer.concat([encodeItem(item), Buffer.of(resultCode, 1, 0, 1, 0, linkIndex)]);
    keys.filter((key) => !this.ledger.has(key)).forEach((key) => this.ledger.set(key, entry));
    this.paymentCount += resultCode === ResultCode.Ok ? 1 : 0;
  }

  async *startCall({ submit }: ClientFrame, signal: AbortSignal) {
    const isNewFormat = submit!.request[0] === 2;
    const reader = new ByteReader(submit!.request.subarray(REQUEST_COUNT_OFFSET));
    const length = reader.readU16();
    reader.readRaw(isNewFormat ? GENERATIONS_BYTES : 0);
    const items = Array.from({ length }, () => readItem(reader));
    this.requests.push(items.flatMap(listKeys));
    this.emit("request");
    await this.delayAnswer(signal);
    if (isNewFormat !== this.isBankMigrated) {
      throw new Error("the request has the wrong format");
    }
    for (const item of items) {
      this.recordItem(item, item.kind === Kind.Cancellation ? ResultCode.Cancelled : ResultCode.Ok);
      const keysByEntry = new Map(listKeys(item).map((key) => [this.ledger.get(key), key]));
      for (const key of keysByEntry.values()) {
        yield { receipts: this.proveEntry(key) };
      }
    }
  }

  /** Answers a look-up. Its size limit is one entry. */
  async makeCall({ findTransfers, confirmProgress, minSize }: ClientFrame, signal: AbortSignal) {
    if (confirmProgress) {
      const size = encodeI64(BigInt(this.ledger.size));
      const flags = Buffer.of(1, 1);
      const progress = Buffer.concat([encodeEpochId(EPOCH_ID), confirmProgress.nonce, size, flags]);
      return {
        statement: Buffer.concat([progress, this.signMessage(Domain.ProgressStatement, progress)]),
      };
    }
    this.lookupCount++;
    this.emit("lookup");
    await this.delayAnswer(signal);
    const ids = findTransfers!.transferIds.map((id) => id.toString("hex"));
    const hiddenKeys = this.isLagging ? [...this.ledger.keys()].slice(Number(minSize ?? 0)) : [];
    const isExecuted = (id: string) => this.ledger.has(id) && !hiddenKeys.includes(id);
    const recordedId = ids.find(isExecuted);
    const message = Buffer.concat([
      encodeEpochId(EPOCH_ID),
      encodeUnsigned(1, 4),
      encodeI64(BigInt(findTransfers!.absentBeforeMillis)),
      encodeList(ids.filter((id) => !isExecuted(id)).map((id) => Buffer.from(id, "hex"))),
    ]);
    const absence = Buffer.concat([message, this.signMessage(Domain.AbsenceStatement, message)]);
    return { transferStatuses: { recorded: recordedId && this.proveEntry(recordedId), absence } };
  }

  private async delayAnswer(signal: AbortSignal): Promise<void> {
    await (this.isSilent ? once(signal, "abort") : yieldToEventLoop());
    signal.throwIfAborted();
  }

  /** Returns the entry of `id` as the only one of a ledger. */
  private proveEntry(id: string): ProvenEntries {
    const header = Buffer.of(1, 1, 0, 0, 0, 1);
    const entry = Buffer.concat([header, encodeUnsigned(1, 4), this.ledger.get(id)!]);
    const root = computeHash(Domain.MerkleLeaf, entry);
    const message = Buffer.concat([encodeEpochId(EPOCH_ID), encodeI64(1n), root]);
    const signatures = encodeList([this.signMessage(Domain.Checkpoint, message)]);
    const entries = encodeList([Buffer.concat([encodeUnsigned(entry.length, 4), entry])]);
    const range = Buffer.concat([VERSION, encodeI64(0n), entries, encodeList([])]);
    return { checkpoint: Buffer.concat([message, signatures]), ranges: [{ callId: "1", range }] };
  }

  private signMessage(domain: Domain, message: Buffer): Buffer {
    return Buffer.concat([
      encodeUnsigned(0, 2),
      this.signing.sign(this.keys.privateKey, domain, message),
    ]);
  }
}
