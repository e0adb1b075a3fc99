import { EventEmitter, on } from "node:events";
import { verifyBinding } from "./certificate.js";
import { requireValid, VERSION } from "./codec.js";
import { Domain, type SigningContext } from "./crypto.js";
import { FrameStream } from "./frame-stream.js";
import {
  convertFailure,
  type ClientFrame,
  type Failure,
  type ReplicaState,
  type ServerFrame,
} from "./frames.js";
import type { BankKey } from "./transfer.js";

const PUSHED_CALL_ID = "0";
const MAX_PUSH_INTERVAL_MILLIS = 2_500;
/** How long a state may be overdue before the connection counts as half-open. */
const SILENCE_MARGIN_MILLIS = 2_500;
const AUTHENTICATION_TIMEOUT_MILLIS = 10_000;
/** Of one call. Each answer counts with its whole frame, which it keeps in memory. */
const MAX_UNREAD_BYTES = 8 << 20;
const ANSWER_OVERHEAD_BYTES = 512;

/** What one replica says about the bank's writes. */
export interface WriteStatus {
  chainTimeMillis: bigint;
  /** What a shortage of CPU and slow disks add to a receipt. */
  extraDelayMillis: number;
  refusal: Failure | null;
  isBankMigrated: boolean;
  hasBankStartedMigrated: boolean;
  homeGeneration: number;
}

/** One bank's stream to one replica. Nothing that it returns is verified. */
export class Session {
  /** Settles when the replica's identity is verified and it has accepted the bank's key. */
  private readonly authenticated: Promise<void>;
  private readonly stream: FrameStream;
  /** Emits each frame under its call ID, and "error" when the stream ends. */
  private readonly frames = new EventEmitter().setMaxListeners(0).on("error", () => {});
  /** By the ID of each call whose answers are being read. */
  private readonly unreadBytes = new Map<string, number>();
  private lastCallId = 0;
  private state: ReplicaState | undefined;
  private authentication:
    ({ call: ClientFrame } & Omit<WriteStatus, "chainTimeMillis" | "extraDelayMillis">) | undefined;
  private silenceTimer: NodeJS.Timeout | undefined;
  private endReason: Error | undefined;

  /** Connects and authenticates. Only a bootstrap address has no `expectedIdentityKey`. */
  constructor(
    context: SigningContext,
    key: BankKey,
    readonly address: string,
    expectedIdentityKey: Buffer | undefined,
  ) {
    this.stream = new FrameStream(address, {
      onFrame: (frame, sizeBytes) => this.dispatchFrame(frame, sizeBytes),
      onEnd: (reason) => this.close(reason),
    });
    this.restartSilenceTimer();
    this.authenticated = this.answerHello(context, key, expectedIdentityKey);
    this.authenticated.catch((error: Error) => this.close(error));
  }

  isOpen(): boolean {
    return this.endReason === undefined;
  }

  /** Returns the replica's newest status while the session is authenticated and open. */
  getWriteStatus(): WriteStatus | undefined {
    return this.isOpen() && this.authentication && this.state
      ? {
          chainTimeMillis: BigInt(this.state.chainTimeMillis),
          extraDelayMillis: this.state.extraDelayMillis,
          refusal: this.authentication.refusal ?? this.state.writeRefusal,
          isBankMigrated: this.authentication.isBankMigrated,
          hasBankStartedMigrated: this.authentication.hasBankStartedMigrated,
          homeGeneration: this.authentication.homeGeneration,
        }
      : undefined;
  }

  /** Asks again whether the bank is suspended, has moved or has migrated, which no state reports. */
  async refreshWriteStatus(signal: AbortSignal): Promise<void> {
    await (this.authentication
      ? this.authenticate(this.authentication.call, signal)
      : this.authenticated);
  }

  /** Starts a call and yields its answers. A failure, an abort or the stream's end throws. */
  startCall(call: ClientFrame, signal: AbortSignal): AsyncGenerator<ServerFrame, never> {
    if (this.endReason) {
      throw this.endReason;
    }
    const callId = String(++this.lastCallId);
    this.stream.sendFrame({ ...call, callId });
    return this.readFrames(callId, signal);
  }

  makeCall(call: ClientFrame, signal: AbortSignal): Promise<ServerFrame> {
    return takeFirst(this.startCall(call, signal));
  }

  close(reason = new Error("the session has ended")): void {
    if (this.isOpen()) {
      this.endReason = reason;
      clearTimeout(this.silenceTimer);
      this.frames.emit("error", reason);
      this.stream.close();
    }
  }

  private async answerHello(
    context: SigningContext,
    key: BankKey,
    expectedIdentityKey: Buffer | undefined,
  ): Promise<void> {
    const signal = AbortSignal.timeout(AUTHENTICATION_TIMEOUT_MILLIS);
    const { hello } = await takeFirst(this.readFrames(PUSHED_CALL_ID, signal));
    const certificate = this.stream.getCertificate();
    requireValid(certificate !== undefined, `address=${this.address} has no certificate`);
    const identityKey = verifyBinding(context, certificate);
    requireValid(
      expectedIdentityKey?.equals(identityKey) !== false,
      `address=${this.address} has identityKey=${identityKey.toString("hex")}, expected the voter's`,
    );
    requireValid(
      hello !== undefined && hello.identityKey.equals(identityKey),
      "the first frame is not a Hello with the certificate's identity key",
    );
    await this.authenticate(createAuthentication(context, key, hello), signal);
  }

  private async authenticate(call: ClientFrame, signal: AbortSignal): Promise<void> {
    const { acknowledgement } = await this.makeCall(call, signal);
    this.authentication = {
      call,
      refusal: acknowledgement?.writeRefusal ?? null,
      isBankMigrated: acknowledgement?.bankMigrated ?? false,
      hasBankStartedMigrated: acknowledgement?.bankStartedMigrated ?? false,
      homeGeneration: acknowledgement?.homeGeneration ?? 0,
    };
  }

  private async *readFrames(
    callId: string,
    signal: AbortSignal,
  ): AsyncGenerator<ServerFrame, never> {
    this.unreadBytes.set(callId, 0);
    try {
      for await (const [frame, chargedBytes] of on(this.frames, callId, {
        signal,
      }) as AsyncIterable<[ServerFrame, number]>) {
        this.unreadBytes.set(callId, this.unreadBytes.get(callId)! - chargedBytes);
        if (frame.failure) {
          throw convertFailure(frame.failure);
        }
        yield frame;
      }
    } finally {
      this.unreadBytes.delete(callId);
    }
    throw new Error(`callId=${callId} ended without an answer`);
  }

  /** A receipts frame serves many calls, so each gets a copy with its own ranges. */
  private dispatchFrame(frame: ServerFrame, sizeBytes: number): void {
    if (!this.isOpen()) {
      return;
    }
    if (frame.state) {
      this.state = frame.state;
    } else if (frame.receipts) {
      const { checkpoint, ranges } = frame.receipts;
      const rangesByCall = new Map(ranges.map(({ callId }) => [callId, [] as typeof ranges]));
      ranges.forEach((range) => rangesByCall.get(range.callId)!.push(range));
      for (const [callId, ranges] of rangesByCall) {
        this.emitAnswer({ callId, receipts: { checkpoint, ranges } }, sizeBytes);
      }
    } else {
      this.emitAnswer(frame, sizeBytes);
    }
    this.restartSilenceTimer();
  }

  private emitAnswer(frame: ServerFrame, sizeBytes: number): void {
    const { callId } = frame;
    if (this.unreadBytes.has(callId)) {
      const chargedBytes = sizeBytes + ANSWER_OVERHEAD_BYTES;
      const unreadBytes = this.unreadBytes.get(callId)! + chargedBytes;
      requireValid(
        unreadBytes <= MAX_UNREAD_BYTES,
        `callId=${callId} has unreadBytes=${unreadBytes}, expected at most ${MAX_UNREAD_BYTES}`,
      );
      this.unreadBytes.set(callId, unreadBytes);
      this.frames.emit(callId, frame, chargedBytes);
    }
  }

  private restartSilenceTimer(): void {
    const timeoutMillis =
      Math.min(this.state?.pushIntervalMillis ?? Infinity, MAX_PUSH_INTERVAL_MILLIS) +
      SILENCE_MARGIN_MILLIS;
    clearTimeout(this.silenceTimer);
    this.silenceTimer = setTimeout(
      () =>
        this.close(
          new Error(`UNREACHABLE: address=${this.address} sent nothing for ${timeoutMillis} ms`),
        ),
      timeoutMillis,
    );
  }
}

/** Returns the call that answers the challenge of a verified `hello`. */
export function createAuthentication(
  context: SigningContext,
  key: BankKey,
  hello: NonNullable<ServerFrame["hello"]>,
): ClientFrame {
  const challenge = Buffer.concat([VERSION, hello.identityKey, hello.challenge]);
  const signature = context.sign(key.privateKey, Domain.Session, challenge);
  const { bankId, keyId } = key;
  return {
    authenticate: { networkId: context.networkId, role: "ROLE_BANK", bankId, keyId, signature },
  };
}

async function takeFirst(frames: AsyncGenerator<ServerFrame, never>): Promise<ServerFrame> {
  const { value } = await frames.next();
  await frames.return(undefined as never);
  return value;
}
