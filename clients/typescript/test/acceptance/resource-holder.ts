// A process with which one bank fills its limits of sessions, feeds and unanswered reads at every
// replica of the sandbox in the working directory, and reads no answer. It prints a line once it has
// sent all calls, and runs until it is killed.
// Arguments: the bank ID, and the position from which the bank has a full page of entries.
import { createPrivateKey } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { SigningContext } from "../../src/crypto.js";
import { FrameStream } from "../../src/frame-stream.js";
import { convertFailure } from "../../src/frames.js";
import { parseGenesis } from "../../src/index.js";
import { createAuthentication } from "../../src/session.js";

// The limits of one principal in docs/api-errors.md.
const SESSION_COUNT = 32;
const READS_PER_SECOND = 2_000;
const UNANSWERED_READ_COUNT = (4 << 20) / 512;

const [bankId, firstPosition] = process.argv.slice(2).map(Number) as [number, number];
const genesis = parseGenesis(readFileSync("genesis.toml", "utf8"));
const context = new SigningContext(genesis.networkId);
const key = {
  bankId,
  keyId: 0,
  privateKey: createPrivateKey(readFileSync(`clients/bank-${bankId}.key`)),
};
let lastCallId = 0;

function sendCall(stream: FrameStream, call: object): void {
  stream.sendFrame({ ...call, callId: String(++lastCallId) });
}

function openUnreadSession(address: string): Promise<FrameStream> {
  return new Promise((resolve, reject) => {
    const stream: FrameStream = new FrameStream(address, {
      onEnd: reject,
      onFrame({ hello, acknowledgement, failure }) {
        if (hello) {
          sendCall(stream, createAuthentication(context, key, hello));
        } else if (failure) {
          reject(convertFailure(failure));
        } else if (acknowledgement) {
          // The connection still answers pings, as that of any gRPC library does.
          stream["stream"].pause();
          resolve(stream);
        }
      },
    });
  });
}

const addresses = [...genesis.regions.values()].flatMap(({ voters }) =>
  voters.map(({ apiAddress }) => apiAddress),
);
const streams = await Promise.all(
  addresses.flatMap((address) =>
    Array.from({ length: SESSION_COUNT }, () => openUnreadSession(address)),
  ),
);
streams.forEach((stream) => sendCall(stream, { subscribe: { bankId } }));
for (let readCount = 0; readCount < UNANSWERED_READ_COUNT; readCount += SESSION_COUNT) {
  streams.forEach((stream) => sendCall(stream, { getEntries: { firstPosition, count: 1024 } }));
  await sleep((1_000 * SESSION_COUNT) / READS_PER_SECOND);
}
console.log("sent");
