import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createPrivateKey, generateKeyPairSync, randomUUID } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test, type TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { FrameStream } from "../src/frame-stream.js";
import type { ClientFrame } from "../src/frames.js";
import {
  BankClient,
  parseGenesis,
  SigningContext,
  verifyReceipt,
  type BankClientOptions,
  type Outcome,
  type Recorded,
  type Transfer,
} from "../src/index.js";
import { Session, type WriteStatus } from "../src/session.js";
import { extendStateTimeout } from "./state-timeout.js";
import { TcpProxy } from "./tcp-proxy.js";

interface SampleBank {
  accounts: { EUR: number };
}

const INSUFFICIENT_FUNDS = 14;
const EXPIRY_OFFSET = 11;
const OUTAGE = { code: "NO_QUORUM", message: "injected by the test" };
const directory = mkdtempSync(join(tmpdir(), "kestrel-typescript-"));
const clients: BankClient[] = [];
let banks: SampleBank[];

async function runKestrel(...args: string[]): Promise<string> {
  const launcher = fileURLToPath(new URL("../../../../bin/kestrel", import.meta.url));
  return (await promisify(execFile)(launcher, args, { cwd: directory })).stdout;
}

function readSandboxFile(path: string): string {
  return readFileSync(join(directory, path), "utf8");
}

function openClient(overrides: Partial<BankClientOptions> = {}): BankClient {
  const client = new BankClient({
    genesis: parseGenesis(readSandboxFile("genesis.toml")),
    region: "frankfurt",
    bankId: 1,
    keyId: 0,
    privateKey: createPrivateKey(readSandboxFile("clients/bank-1.key")),
    stateFile: join(directory, `clients/typescript-${clients.length}.state`),
    ...overrides,
  });
  clients.push(client);
  return extendStateTimeout(client);
}

function createTransfer(amount: bigint): Transfer {
  const [payerAccount, payeeAccount] = banks.map(({ accounts }) => BigInt(accounts.EUR)) as [
    bigint,
    bigint,
  ];
  return { id: randomUUID(), payerAccount, payeeAccount, amount, currency: "EUR" };
}

function requireRecorded(outcomes: Outcome[]): Recorded[] {
  return outcomes.map((outcome) => ("position" in outcome ? outcome : assert.fail(outcome.detail)));
}

function getGenesisConfiguration() {
  return parseGenesis(readSandboxFile("genesis.toml")).regions.get("frankfurt")!;
}

/** Overrides the statuses of the voters at `voterIndexes`. Bank 1 starts at the one with index 1. */
function falsifyStatuses(
  context: TestContext,
  voterIndexes: number[],
  overrides: Partial<WriteStatus>,
) {
  const addresses = voterIndexes.map(
    (index) => getGenesisConfiguration().voters[index]!.apiAddress,
  );
  // eslint-disable-next-line @typescript-eslint/unbound-method
  const { getWriteStatus } = Session.prototype;
  return context.mock.method(Session.prototype, "getWriteStatus", function (this: Session) {
    const status = getWriteStatus.call(this);
    return status && addresses.includes(this.address) ? { ...status, ...overrides } : status;
  }).mock;
}

/** Returns a list that collects the submitted requests, which reach no replica if `isDropping`. */
function interceptRequests(context: TestContext, isDropping = false): Buffer[] {
  const requests: Buffer[] = [];
  // eslint-disable-next-line @typescript-eslint/unbound-method
  const { sendFrame } = FrameStream.prototype;
  context.mock.method(
    FrameStream.prototype,
    "sendFrame",
    function (this: FrameStream, frame: ClientFrame) {
      if (frame.submit) {
        requests.push(frame.submit.request);
      }
      if (!frame.submit || !isDropping) {
        sendFrame.call(this, frame);
      }
    },
  );
  return requests;
}

function listStatuses(outcomes: Outcome[]): string[] {
  return outcomes.map(({ status }) => status);
}

before(async () => {
  const output = await runKestrel("dev", "up", "--directory=.", "--replicas=frankfurt=5", "--json");
  ({ banks } = JSON.parse(output) as { banks: SampleBank[] });
});

after(async () => {
  await Promise.all(clients.map((client) => client.close()));
  await runKestrel("dev", "down", "--directory=.");
  rmSync(directory, { recursive: true });
});

test("saves transfers, and answers a retry and a conflict with the original entries", async () => {
  const client = openClient();
  const payment = { ...createTransfer(1250n), reference: Buffer.from("invoice-7") };
  const overdraft = createTransfer(1n << 62n);

  const first = requireRecorded(await client.submitTransfers([payment, overdraft]));
  const second = requireRecorded(
    await client.submitTransfers([payment, { ...overdraft, amount: 1n }]),
  );

  assert.deepEqual(
    [...first, ...second].map(({ status, resultCode, position }) => [
      status,
      resultCode,
      position - first[0]!.position,
    ]),
    [
      ["saved", 0, 0n],
      ["saved", INSUFFICIENT_FUNDS, 1n],
      ["saved", 0, 0n],
      ["conflict", INSUFFICIENT_FUNDS, 1n],
    ],
  );
});

test("saves a request of the maximum size", async () => {
  const transfers = Array.from({ length: 1024 }, () => createTransfer(1n));

  const receipts = requireRecorded(await openClient().submitTransfers(transfers));

  assert.equal(new Set(receipts.map(({ position }) => position)).size, transfers.length);
});

test("gives each transfer a receipt that discloses no other", async () => {
  const client = openClient();
  const signing = new SigningContext(parseGenesis(readSandboxFile("genesis.toml")).networkId);

  const outcomes = await client.submitTransfers(
    Array.from({ length: 13 }, () => createTransfer(1n)),
  );

  for (const { checkpoint, range, position } of requireRecorded(outcomes)) {
    assert.deepEqual([range.firstPosition, range.entries.length], [position, 1]);
    verifyReceipt(signing, client.getConfiguration(), checkpoint, range);
  }
});

for (const chainTimeMillis of [0n, BigInt(Date.now() + 3_600_000), (1n << 64n) - 1n]) {
  test(`ignores one voter's chainTimeMillis=${chainTimeMillis}`, async (context) => {
    falsifyStatuses(context, [1], { chainTimeMillis });
    const requests = interceptRequests(context);
    const startMillis = Date.now();

    requireRecorded(await openClient().submitTransfers([createTransfer(1n)]));

    assert.notEqual(requests.length, 0);
    for (const request of requests) {
      const expiryMillis = Number(request.readBigInt64BE(EXPIRY_OFFSET));
      assert.ok(
        expiryMillis > startMillis && expiryMillis < Date.now() + 60_000,
        `expiryMillis=${expiryMillis}`,
      );
    }
  });
}

test("saves although one voter claims an outage", async (context) => {
  falsifyStatuses(context, [1], { refusal: OUTAGE });

  assert.deepEqual(listStatuses(await openClient().submitTransfers([createTransfer(1n)])), [
    "saved",
  ]);
});

test("sends nothing while only one voter accepts writes, and still finds a saved ID", async (context) => {
  const saved = createTransfer(1n);
  requireRecorded(await openClient().submitTransfers([saved]));
  const client = openClient();
  requireRecorded(await client.submitTransfers([createTransfer(1n)]));
  falsifyStatuses(context, [0, 2, 3, 4], { refusal: OUTAGE });
  const requests = interceptRequests(context);

  const outcomes = await Promise.all([
    client.submitTransfers([saved, createTransfer(1n)], 3_000),
    client.resubmitTransfers([{ ...saved, amount: 2n }, createTransfer(1n)], 3_000),
  ]);

  assert.deepEqual(listStatuses(outcomes.flat()), ["saved", "refused", "conflict", "unknown"]);
  assert.deepEqual(requests, []);
});

for (const [voterIndexes, expectedStatus] of [
  [[1], "refused"],
  [[1, 2], "unknown"],
] as const) {
  test(`calls an ID ${expectedStatus} if holderCount=${voterIndexes.length} have it in a batch`, async (context) => {
    falsifyStatuses(context, [0, 1, 2, 3, 4], { refusal: OUTAGE });
    const addresses = voterIndexes.map(
      (index) => getGenesisConfiguration().voters[index]!.apiAddress,
    );
    // eslint-disable-next-line @typescript-eslint/unbound-method
    const { makeCall } = Session.prototype;
    context.mock.method(
      Session.prototype,
      "makeCall",
      async function (this: Session, call: ClientFrame, signal: AbortSignal) {
        const answer = await makeCall.call(this, call, signal);
        if (answer.transferStatuses && addresses.includes(this.address)) {
          answer.transferStatuses.absence = Buffer.of();
        }
        return answer;
      },
    );

    const outcomes = await openClient().submitTransfers([createTransfer(1n)], 3_000);

    assert.deepEqual(listStatuses(outcomes), [expectedStatus]);
  });
}

test("never calls an ID refused that it has seen saved", async () => {
  const client = openClient();
  const transfer = createTransfer(1n);
  requireRecorded(await client.submitTransfers([transfer]));
  await client.close();

  assert.deepEqual(listStatuses(await client.submitTransfers([transfer])), ["unknown"]);
});

test("calls a sent ID unknown in later submissions, until its absence is proved", async (context) => {
  const client = openClient();
  const [unexpired, expired] = [createTransfer(1n), createTransfer(1n)];
  const voterIndexes = [0, 1, 2, 3, 4];
  requireRecorded(await client.submitTransfers([createTransfer(1n)]));
  const requests = interceptRequests(context, true);
  for (const [transfer, offsetMillis] of [
    [unexpired, 240_000],
    [expired, -240_000],
  ] as const) {
    const statuses = falsifyStatuses(context, voterIndexes, {
      chainTimeMillis: BigInt(Date.now() + offsetMillis),
    });
    for (requests.length = 0; requests.length === 0;) {
      await client.submitTransfers([transfer], 200);
    }
    statuses.restore();
  }
  falsifyStatuses(context, voterIndexes, { refusal: OUTAGE });

  const outcomes = await Promise.all(
    [unexpired, expired].map((transfer) => client.submitTransfers([transfer], 3_000)),
  );

  assert.deepEqual(listStatuses(outcomes.flat()), ["unknown", "refused"]);
});

test("reconnects when all its connections are half-open", async (context) => {
  const configuration = getGenesisConfiguration();
  const proxies = await Promise.all(
    configuration.voters.map(({ apiAddress }) => TcpProxy.start(apiAddress)),
  );
  context.after(() => proxies.forEach((proxy) => proxy.close()));
  const voters = configuration.voters.map((voter, index) => ({
    ...voter,
    apiAddress: proxies[index]!.getAddress(),
  }));
  const client = openClient({ trustedConfiguration: { ...configuration, voters } });
  requireRecorded(await client.submitTransfers([createTransfer(1n)]));

  proxies.forEach((proxy) => proxy.stopForwarding());

  assert.deepEqual(listStatuses(await client.submitTransfers([createTransfer(1n)])), ["saved"]);
});

test("reports a wrong key as refused, with the reason", async () => {
  const client = openClient({ privateKey: generateKeyPairSync("ed25519").privateKey });

  const [outcome] = await client.submitTransfers([createTransfer(1n)], 3_000);

  assert.ok(outcome?.status === "refused");
  assert.match(outcome.detail, /INVALID_SIGNATURE/);
});

test("rejects an edited genesis file", () => {
  const edited = readSandboxFile("genesis.toml").replace("threshold = 2", "threshold = 1");

  assert.throws(() => parseGenesis(edited), /expected the hash of the content/);
});

test("keeps saving while its replica is removed, and a new client follows from the genesis", async () => {
  const client = openClient();
  const firstTransfer = createTransfer(1n);
  const receipts = requireRecorded(await client.submitTransfers([firstTransfer]));
  let removed = false;
  // Bank 1 starts at the voter with index 1.
  const removal = runKestrel(
    ...["member", "remove", "frankfurt-2", "--region=frankfurt", "--profile=clients/operator.toml"],
    ...[1, 2].map((number) => `--sign-with=operators/region-frankfurt-${number}.key`),
  ).finally(() => (removed = true));

  const submitUntilRemoved = async () => {
    while (!removed) {
      receipts.push(...requireRecorded(await client.submitTransfers([createTransfer(1n)])));
    }
  };
  await Promise.all([removal, submitUntilRemoved()]);
  const [last] = requireRecorded(await client.submitTransfers([createTransfer(1n)]));
  const [provedAgain] = requireRecorded(await openClient().submitTransfers([firstTransfer]));

  assert.equal(client.getConfiguration().voters.length, 4);
  assert.deepEqual(
    [receipts[0], last, provedAgain].map((receipt) => receipt?.checkpoint.epoch),
    [0n, 1n, 1n],
  );
  assert.equal(provedAgain?.position, receipts[0]?.position);
});

test("follows its bank to another region and back", async () => {
  const client = openClient();
  const transfer = createTransfer(1n);
  const [first] = requireRecorded(await client.submitTransfers([transfer]));
  const regions = [...parseGenesis(readSandboxFile("genesis.toml")).regions].slice(0, 2);
  for (const [region, { clusterId }] of regions.reverse()) {
    await runKestrel(
      "bank",
      "move",
      "1",
      "--home",
      region,
      "--profile",
      "clients/operator.toml",
      "--sign-with",
      "operators/network-2.key",
    );

    const [repeated, next] = requireRecorded(
      await client.submitTransfers([transfer, createTransfer(1n)]),
    );

    assert.equal(repeated!.position, first!.position);
    assert.ok(next!.position > first!.position);
    assert.equal(client.getConfiguration().clusterId, clusterId);
  }
});
