import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { createServer, type AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import protobuf from "protobufjs";
import { Cluster } from "../src/cluster.js";
import { encodeI64, encodeList, encodeUnsigned, VERSION } from "../src/codec.js";
import { SigningContext } from "../src/crypto.js";
import { convertFailure, OPEN_SESSION, type ServerFrame } from "../src/frames.js";
import { decodeRange } from "../src/receipt.js";
import { Session } from "../src/session.js";

const signing = new SigningContext(Buffer.alloc(32));
const key = { bankId: 1, keyId: 0, privateKey: generateKeyPairSync("ed25519").privateKey };
const { signal } = new AbortController();

/** Returns a session to a server that never completes the handshake. */
async function openSession(context: TestContext): Promise<Session> {
  const server = createServer((socket) => socket.resume().on("error", () => {}));
  await once(server.listen(0, "127.0.0.1"), "listening");
  const address = `127.0.0.1:${(server.address() as AddressInfo).port}`;
  const session = new Session(signing, key, address, undefined);
  context.after(() => {
    session.close();
    server.close();
  });
  return session;
}

function receiveFrame(session: Session, frame: ServerFrame | Uint8Array): void {
  const message = frame instanceof Uint8Array ? frame : OPEN_SESSION.responseSerialize(frame);
  session["stream"]["stream"].emit(
    "data",
    Buffer.concat([encodeUnsigned(message.length, 5), message]),
  );
}

/** Nests `content` in length-delimited fields, the innermost first. */
function nestFields(content: Uint8Array, ...fieldIds: number[]): Uint8Array {
  return fieldIds.reduce(
    (bytes, id) =>
      protobuf.Writer.create()
        .uint32((id << 3) | 2)
        .bytes(bytes)
        .finish(),
    content,
  );
}

function encodeRange(entryCount: number): Buffer {
  const entries = encodeList(Array<Buffer>(entryCount).fill(Buffer.alloc(4)));
  return Buffer.concat([VERSION, encodeI64(0n), entries, encodeList([])]);
}

const EMPTY_RANGE = nestFields(Buffer.of(), 2);
for (const [name, frame, expected] of [
  ["15 MiB", nestFields(Buffer.alloc(15 << 20), 10), /frame length=/],
  ["empty receipts", nestFields(Buffer.alloc(1 << 19, EMPTY_RANGE), 6), /fields/],
  ["empty look-up results", nestFields(Buffer.alloc(1 << 19, EMPTY_RANGE), 1, 11), /fields/],
  ["packed epochs", nestFields(Buffer.alloc(1 << 19), 7, 3), /fields/],
] as const) {
  test(`ends a session at a frame of ${name}`, async (context) => {
    const session = await openSession(context);

    receiveFrame(session, frame);

    assert.throws(() => session.startCall({}, signal), expected);
  });
}

test("ends a session whose answers pile up, but not one whose answers are read", async (context) => {
  const session = await openSession(context);
  const answers = session.startCall({}, signal);
  const frame = { callId: "1", statement: Buffer.alloc(1 << 19) };
  for (let index = 0; index < 20; index++) {
    const answer = answers.next();
    receiveFrame(session, frame);
    await answer;
  }
  assert.ok(session.isOpen());

  for (let index = 0; index < 20; index++) {
    receiveFrame(session, frame);
  }

  assert.throws(() => session.startCall({}, signal), /unreadBytes=/);
});

test("ends a session whose replica reads nothing", async (context) => {
  const session = await openSession(context);

  assert.throws(() => {
    for (let index = 0; index < 20; index++) {
      session.startCall({ submit: { request: Buffer.alloc(1 << 19) } }, signal);
    }
  }, /unsentBytes=/);
});

test("decodes no more entries than a call can have", async (context) => {
  const cluster = new Cluster(signing, key, [], { clusterId: 0, epoch: 0n, voters: [] });
  const ranges = [2_000, 49].map((count) => ({ callId: "1", range: encodeRange(count) }));
  const entries = { checkpoint: Buffer.of(), ranges };

  await assert.rejects(
    cluster.verifyEntries(await openSession(context), entries, signal),
    /entryCount=2049/,
  );
  assert.throws(() => decodeRange(encodeRange(100_000)), /list length=100000/);
});

test("truncates a replica's failure message", () => {
  assert.ok(
    convertFailure({ code: "BEHIND", message: "x".repeat(1 << 19) }).message.length < 2_000,
  );
});
