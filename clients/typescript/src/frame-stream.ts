import type { X509Certificate } from "node:crypto";
import { connect as connectHttp2, type ClientHttp2Stream } from "node:http2";
import { connect as connectTls, type TLSSocket } from "node:tls";
import { encodeUnsigned, requireValid } from "./codec.js";
import { decodeServerFrame, OPEN_SESSION, type ClientFrame, type ServerFrame } from "./frames.js";

/** A gRPC message starts with a compression flag and its length. */
const PREFIX_BYTES = 5;

/**
 * The answers to this client's calls end at about 256 KiB. A frame of empty fields takes about 100
 * times its size once parsed.
 */
const MAX_FRAME_BYTES = 1 << 20;
/** Over four times what the open requests of a client can take. */
const MAX_UNSENT_BYTES = 8 << 20;

export interface FrameListener {
  onFrame(frame: ServerFrame, sizeBytes: number): void;
  onEnd(reason: Error): void;
}

/** Accepts any host: a certified configuration may list an invalid one, whose connection then fails. */
export function parseAddress(address: string): { host: string; port: number } {
  const separatorIndex = address.lastIndexOf(":");
  return {
    host: address.slice(0, separatorIndex).replace(/^\[|\]$/g, ""),
    port: Number(address.slice(separatorIndex + 1)),
  };
}

/**
 * The gRPC stream `OpenSession` on a TLS connection of its own. It does not use grpc-js, which
 * withholds a self-signed certificate from the caller.
 */
export class FrameStream {
  private readonly decoder = new FrameDecoder();
  private readonly socket: TLSSocket;
  private readonly stream: ClientHttp2Stream;

  constructor(
    address: string,
    private readonly listener: FrameListener,
  ) {
    const reportEnd = (reason: Error) => listener.onEnd(reason);
    this.socket = connectTls({
      ...parseAddress(address),
      ALPNProtocols: ["h2"],
      minVersion: "TLSv1.3",
      // The session verifies the certificate's identity binding before it sends a frame.
      rejectUnauthorized: false,
    });
    this.stream = connectHttp2("https://replica", { createConnection: () => this.socket })
      .on("error", reportEnd)
      .request({
        ":method": "POST",
        ":path": OPEN_SESSION.path,
        "content-type": "application/grpc",
        te: "trailers",
      })
      .on("error", reportEnd)
      .on("end", () => reportEnd(new Error("the replica has ended the session")))
      .on("data", (chunk: Buffer) => {
        try {
          this.decoder
            .decodeFrames(chunk)
            .forEach(({ frame, sizeBytes }) => listener.onFrame(frame, sizeBytes));
        } catch (error) {
          reportEnd(error as Error);
        }
      });
  }

  getCertificate(): X509Certificate | undefined {
    return this.socket.getPeerX509Certificate();
  }

  sendFrame(frame: ClientFrame): void {
    const message = OPEN_SESSION.requestSerialize(frame);
    this.stream.write(Buffer.concat([encodeUnsigned(message.length, PREFIX_BYTES), message]));
    const unsentBytes = this.stream.writableLength;
    if (unsentBytes > MAX_UNSENT_BYTES) {
      const error = new Error(
        `UNREACHABLE: unsentBytes=${unsentBytes}, expected at most ${MAX_UNSENT_BYTES}`,
      );
      this.listener.onEnd(error);
      throw error;
    }
  }

  close(): void {
    this.stream.session?.destroy();
    this.socket.destroy();
  }
}

/** Splits the bytes of a gRPC stream into frames. */
export class FrameDecoder {
  private chunks: Buffer[] = [];
  private missingBytes = PREFIX_BYTES;

  decodeFrames(chunk: Buffer): { frame: ServerFrame; sizeBytes: number }[] {
    const frames: { frame: ServerFrame; sizeBytes: number }[] = [];
    this.chunks.push(chunk);
    this.missingBytes -= chunk.length;
    if (this.missingBytes > 0) {
      return frames;
    }
    for (let bytes = Buffer.concat(this.chunks); ;) {
      // A compression flag other than 0 reads as an excessive length.
      const length = bytes.length < PREFIX_BYTES ? 0 : bytes.readUIntBE(0, PREFIX_BYTES);
      requireValid(
        length <= MAX_FRAME_BYTES,
        `frame length=${length}, expected at most ${MAX_FRAME_BYTES}`,
      );
      const end = PREFIX_BYTES + length;
      if (bytes.length < end) {
        this.chunks = [bytes];
        this.missingBytes = end - bytes.length;
        return frames;
      }
      frames.push({
        frame: decodeServerFrame(bytes.subarray(PREFIX_BYTES, end)),
        sizeBytes: length,
      });
      bytes = bytes.subarray(end);
    }
  }
}
