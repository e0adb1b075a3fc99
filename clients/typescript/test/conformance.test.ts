// The scenarios of docs/outcomes.md, against the Java SDK, the TypeScript client, the gateway and
// the command line, on real processes. They run in order, on one sandbox.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, mkdirSync, renameSync, rmdirSync, rmSync, statSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  createClients,
  createSdkClient,
  HOME_REGION,
  type Client,
  type Outcome,
} from "./conformance/clients.js";
import { killProcess, LAUNCHER, Sandbox } from "./conformance/sandbox.js";
import { assertStatus, findByName, killProcesses, runForClients } from "./conformance/scenario.js";

/** How often the last scenario replaces every voter. */
const ROTATION_COUNT = Number(process.env.KESTREL_ROTATION_COUNT ?? 1);
const REGIONS = [HOME_REGION, "lagos"];
/** The least time for which a command with a timeout of 1 s is paused. */
const PAUSE_MILLIS = 2_500;
const sandbox = new Sandbox();
const savedIds = new Map<Client, string>();
const openIds = new Map<Client, string>();
const refusedIds = new Map<Client, string>();
let clients: Client[];

function runForEach(
  context: TestContext,
  scenario: (client: Client) => Promise<void>,
  selected = clients,
): Promise<void> {
  return runForClients(context, selected, scenario);
}

function listReaders(selected = clients): Client[] {
  return selected.filter((client) => "readBalance" in client);
}

/** Returns the four interfaces whose state other processes may share. */
function listFirstClients(): Client[] {
  return clients.slice(0, 4);
}

function assertSaved(client: Client, id: string, euros: number): Promise<Outcome> {
  return assertStatus(client.submitTransfer(id, euros), "saved");
}

async function waitUntilWritesAreRefused(): Promise<void> {
  const command = `status --region ${HOME_REGION} --profile clients/operator.toml`;
  while (await sandbox.runKestrel(command).catch(() => false));
}

before(async () => {
  await sandbox.startNetwork(REGIONS);
  clients = [
    ...createClients(sandbox, "first"),
    createSdkClient(sandbox, "custom-store-sdk", {}, "custom"),
  ];
});

after(async () => {
  await Promise.all(clients.map((client) => client.killProcess()));
  await sandbox.close();
});

test("a retry is saved at the same position, and other content is a conflict", (context) =>
  runForEach(context, async (client) => {
    const id = randomUUID();
    savedIds.set(client, id);
    const { transfer } = await assertSaved(client, id, 1);
    const retry = await assertSaved(client, id, 1);
    const conflict = await assertStatus(client.submitTransfer(id, 2), "conflict");
    assert.equal(transfer?.result, "ok");
    assert.equal(retry.transfer?.position, transfer.position);
    assert.equal(conflict.transfer?.position, transfer.position);
  }));

test("a transfer without funds is saved with a failed result", (context) =>
  runForEach(context, async (client) => {
    const outcome = await assertSaved(client, randomUUID(), 9_000_000);
    assert.notEqual(outcome.transfer?.result, "ok");
  }));

test("a suspended bank is refused a new ID, but not one that another client paid", async (context) => {
  const others = createClients(sandbox, "suspended");
  await sandbox.runAsOperators("network", "bank suspend 1");
  await runForEach(
    context,
    async (client) => {
      await assertSaved(client, savedIds.get(clients[0]!)!, 1);
      await assertStatus(client.submitTransfer(randomUUID(), 1), "refused");
    },
    others,
  );
  await Promise.all(others.map((client) => client.killProcess()));
  await sandbox.runAsOperators("network", "bank resume 1");
});

test("a cancelled read of a feed loses no entry", async () => {
  const client = createSdkClient(sandbox, "feed-sdk");
  const [position, feedPositions] = await client.callDriver<[number, number[]]>(
    `cancel-feed-read 30 ${randomUUID()} 100`,
  );
  await client.killProcess();
  assert.deepEqual(feedPositions, [position]);
});

test("an ID that cannot be made durable is not sent", (context) =>
  runForEach(
    context,
    async (client) => {
      const { sentIdsFile } = client;
      const id = randomUUID();
      // A JVM keeps the file open, and a new TypeScript client would reject the directory.
      await (client.readBalance && client.killProcess());
      renameSync(sentIdsFile, `${sentIdsFile}.moved`);
      mkdirSync(sentIdsFile);
      const outcome = await client.submitTransfer(id, 1);
      rmdirSync(sentIdsFile);
      renameSync(`${sentIdsFile}.moved`, sentIdsFile);
      assert.match(outcome.status, /refused|unknown/);
      // All later scenarios read the records behind this torn one.
      appendFileSync(sentIdsFile, "12345678");
      await assertSaved(client, id, 2);
    },
    listFirstClients(),
  ));

test("a refusal also holds for an earlier submission that is still waiting", async (context) => {
  const laterClients = createClients(sandbox, "first", { timeoutSeconds: 1 });
  const sdk = createSdkClient(sandbox, "twice-sdk");
  const checks = new Map<Client, () => Promise<void>>();
  await killProcesses(clients);
  for (const region of REGIONS) {
    await sandbox.signalReplicas(region, "SIGSTOP");
  }
  try {
    const submissions = listFirstClients().map(async (client) => {
      const id = randomUUID();
      const { size } = statSync(client.sentIdsFile);
      const earlier = client.submitTransfer(id, 1);
      // A JVM has begun the call once it has marked the ID as waiting.
      while (
        client.readBalance &&
        statSync(client.sentIdsFile).size === size &&
        !(await Promise.race([earlier, sleep(20)]))
      );
      const later = await assertStatus(
        findByName(laterClients, client).submitTransfer(id, 1),
        "refused",
        "unknown",
      );
      checks.set(client, async () => {
        const { status } = await earlier;
        if (later.status === "refused") {
          assert.notEqual(status, "saved");
          await client.killProcess();
          await assertSaved(client, id, 2);
        }
      });
    });
    const sameConnection = sdk.callDriver<Outcome>(`submit-twice 1 ${randomUUID()} 100`);
    await Promise.all([...submissions, assertStatus(sameConnection, "unknown")]);
  } finally {
    await Promise.all(REGIONS.map((region) => sandbox.signalReplicas(region, "SIGCONT")));
    await killProcesses([...laterClients, sdk]);
    await sandbox.runKestrel("status --wait 2m --profile clients/operator.toml");
  }
  await runForEach(context, (client) => checks.get(client)!(), listFirstClients());
});

test("a read is current with one voter down, and has another client's receipt", async (context) => {
  await sandbox.stopReplicas(HOME_REGION, [4]);
  const { transfer } = await assertStatus(clients[1]!.submitTransfer(randomUUID(), 1), "saved");
  await runForEach(
    context,
    async (client) => {
      const read = await client.readBalance!();
      assert.equal(read.stale, false);
      assert.ok(read.ledger_size! > transfer!.position);
    },
    listReaders(),
  );
});

test("an outage refuses a new ID, and no ID that the client has sent", async (context) => {
  await sandbox.stopReplicas("lagos");
  await runForEach(context, async (client) => {
    // The home accepts writes for two more seconds, which a client may or may not reach.
    const id = randomUUID();
    const { status } = await assertStatus(client.submitTransfer(id, 1), "unknown", "refused");
    await waitUntilWritesAreRefused();
    await client.killProcess();
    if (status === "unknown") {
      openIds.set(client, id);
      await assertStatus(client.submitTransfer(id, 1), "unknown");
    }
    await assertSaved(client, savedIds.get(client)!, 1);
    refusedIds.set(client, randomUUID());
    await assertStatus(client.submitTransfer(refusedIds.get(client)!, 1), "refused");
  });
  context.diagnostic(`unknownCount=${openIds.size}`);
});

test("a read during an outage is stale, and gives its age", (context) =>
  runForEach(
    context,
    async (client) => {
      const read = await client.readBalance!();
      assert.equal(read.stale, true);
      assert.ok(read.age_ms! >= 2_000 && read.age_ms! < performance.now(), `age_ms=${read.age_ms}`);
    },
    listReaders(),
  ));

test("a saved ID is unknown, not refused, after a restart with no replica", async (context) => {
  await sandbox.runKestrel("dev down --directory .");
  await runForEach(context, async (client) => {
    await client.killProcess();
    await assertStatus(client.submitTransfer(savedIds.get(client)!, 1), "unknown");
  });
});

test("a command that is paused across its deadline still prints its outcome", async () => {
  const { name, sentIdsFile } = clients[3]!;
  const payment = "transfer submit --from 1 --to 3 --amount 1 --currency EUR";
  const command = `${payment} --json --timeout 1s --profile clients/${name}.toml`;
  // Every run is checked. The last is one in which the signal arrived before the outcome.
  for (let isPausedInTime = false; !isPausedInTime;) {
    const { size } = statSync(sentIdsFile);
    const child = sandbox.startProcess(LAUNCHER, command.split(" "));
    const closure = once(child, "close");
    let output = "";
    child.stdout.on("data", (chunk: Buffer) => (output += chunk.toString()));
    while (statSync(sentIdsFile).size === size && child.exitCode === null) {
      await sleep(10);
    }
    assert.notEqual(statSync(sentIdsFile).size, size);
    child.kill("SIGSTOP");
    await sleep(PAUSE_MILLIS);
    isPausedInTime = output === "";
    child.kill("SIGCONT");
    await closure;
    assert.match(output, /"status":"(refused|unknown)"/);
  }
});

test("after the outage an unknown ID is saved, and a refused one is free", async (context) => {
  await sandbox.runKestrel("dev up --directory .");
  await runForEach(context, async (client) => {
    await client.killProcess();
    await assertSaved(client, openIds.get(client) ?? randomUUID(), 1);
    await assertSaved(client, refusedIds.get(client)!, 2);
  });
});

test("idle and new clients pay at once after every voter was replaced", async (context) => {
  for (let rotationIndex = 0; rotationIndex < ROTATION_COUNT; rotationIndex++) {
    for (const region of REGIONS) {
      await sandbox.replaceVoters(region, rotationIndex);
    }
  }
  clients.push(...createClients(sandbox, "new"));
  await runForEach(context, async (client) => {
    await assertSaved(client, randomUUID(), 1);
  });
});

test("dev up, status and region add need no replica of the genesis", async () => {
  await sandbox.runKestrel("dev down --directory .");
  rmSync(join(sandbox.directory, "clients/operator.toml.state"));
  const numbers = [1, 2, 3, 4];
  await Promise.all(
    numbers.map((number) =>
      sandbox.createReplica("nairobi", number, " --first-voter --cluster-id 2"),
    ),
  );
  await sandbox.runKestrel("dev up --directory .");
  await sandbox.runKestrel("status --profile clients/operator.toml");
  const key = (await sandbox.runKestrel("keygen --output nairobi.key")).trim();
  const members = numbers.map((number) => `nairobi-${number}/member.toml`).join(" ");
  await sandbox.runAsOperators(
    "network",
    `region add nairobi ${members} --operator ${key} --threshold 1`,
  );
  assert.match(
    await sandbox.runKestrel("status --wait 2m --profile clients/operator.toml"),
    /nairobi-4/,
  );
});

test(
  "no process of a client reads a ledger that lacks an earlier answer",
  { timeout: 300_000 },
  async (context) => {
    const numbers = [1, 2, 3, 4].map((number) => number + 4 * ROTATION_COUNT);
    const readers = listReaders().slice(0, 3);
    // The payee learns of the new entries only from its feed.
    const payeeOptions = "--timeout 15s --profile clients/bank-2.toml";
    const feed = sandbox.startProcess(LAUNCHER, `feed --follow ${payeeOptions}`.split(" "));
    const feedLines = createInterface(feed.stdout)[Symbol.asyncIterator]();
    await feedLines.next();
    // These keep running beside the readers, on the same state files.
    const otherProcesses = listReaders(createClients(sandbox, "first"));
    await Promise.all(otherProcesses.map((client) => client.readBalance!()));
    await sandbox.stopReplicas("lagos", numbers);
    let lastId = "";
    for (const client of readers) {
      await client.killProcess();
      lastId = randomUUID();
      await assertSaved(client, lastId, 1);
      await client.killProcess();
    }
    for await (const line of feedLines) {
      if (line.includes(lastId)) {
        break;
      }
    }
    await killProcess(feed);
    // These learn of the new entries only from the end of a feed.
    const feedReaders = listReaders(createClients(sandbox, "feed-end"));
    const ledgerSize = (await readers[2]!.readBalance!()).ledger_size!;
    await Promise.all(feedReaders.map((client) => client.readFeedEnd!(ledgerSize)));
    await killProcesses(feedReaders);
    await sandbox.stopReplicas(HOME_REGION, numbers);
    await sandbox.stopReplicas("nairobi");
    const replicas = numbers.map((number) =>
      sandbox.startProcess(LAUNCHER, ["server", "--config", `lagos-${number}/replica.toml`]),
    );
    context.after(() =>
      Promise.all([
        ...replicas.map(killProcess),
        killProcesses([...otherProcesses, ...feedReaders]),
      ]),
    );
    // A client without those receipts shows that Lagos answers.
    const control = clients.at(-1)!;
    while ((await control.readBalance!()).stale !== true) {
      context.signal.throwIfAborted();
    }
    await runForEach(
      context,
      async (client) => assert.equal((await client.readBalance!()).ledger_size, undefined),
      [...readers, ...otherProcesses, ...feedReaders],
    );
    await assert.rejects(
      sandbox.runKestrel(`account balance 3 ${payeeOptions}`),
      /expected at least ledgerSize=\d+, which this client has verified/,
    );
  },
);

test("neither another region nor a retired home gives a current read", async (context) => {
  await killProcesses(clients);
  await sandbox.runKestrel("dev up --directory .");
  const movedClients = createClients(sandbox, "first", { region: "lagos" });
  context.after(() => killProcesses(movedClients));
  const id = randomUUID();
  await sandbox.signalReplicas(HOME_REGION, "SIGSTOP");
  try {
    await sandbox.runKestrel("status --wait 2m --region lagos --profile clients/operator.toml");
    await runForEach(
      context,
      async (client) => assert.equal((await client.readBalance!()).stale, true),
      listReaders(movedClients),
    );
    await sandbox.runAsOperators(
      "network",
      `region retire ${HOME_REGION} --successor lagos --region lagos`,
    );
    await runForEach(
      context,
      async (client) => void (await assertSaved(client, id, 1)),
      movedClients,
    );
    const lagosNumbers = [1, 2, 3, 4].map((number) => number + 4 * ROTATION_COUNT);
    await Promise.all([
      sandbox.stopReplicas("lagos", lagosNumbers),
      sandbox.stopReplicas("nairobi"),
    ]);
  } finally {
    await sandbox.signalReplicas(HOME_REGION, "SIGCONT");
  }
  // The "new" clients have not seen the retirement. The first ones share the payers' state files.
  await runForEach(
    context,
    async (client) =>
      client.name.startsWith("new")
        ? assert.notEqual((await client.readBalance!()).stale, false)
        : void (await assertStatus(client.submitTransfer(id, 1), "unknown")),
    [...listFirstClients(), ...listReaders().slice(-3)],
  );
});
