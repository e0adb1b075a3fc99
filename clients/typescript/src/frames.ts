import { fileURLToPath } from "node:url";
import { loadSync, type MethodDefinition, type ServiceDefinition } from "@grpc/proto-loader";
import protobuf from "protobufjs";
import { requireValid } from "./codec.js";

// The fields of api.proto that this client uses. 64-bit integers are decimal strings.

export interface ClientFrame {
  callId?: string;
  minSize?: string;
  minEpoch?: string;
  authenticate?: {
    networkId: Buffer;
    role: "ROLE_BANK";
    bankId: number;
    keyId: number;
    signature: Buffer;
  };
  submit?: { request: Buffer };
  getConfigurationProofs?: { clusterId: number; firstEpoch: string };
  confirmConfiguration?: { nonce: Buffer };
  confirmProgress?: { nonce: Buffer; awaitDrained: true };
  findTransfers?: { bankId: number; transferIds: Buffer[]; absentBeforeMillis: string };
}

export interface Failure {
  code: string;
  message: string;
  homeClusterId?: number;
}

export interface ReplicaState {
  writeRefusal: Failure | null;
  chainTimeMillis: string;
  pushIntervalMillis: number;
  extraDelayMillis: number;
}

export interface ProvenEntries {
  checkpoint: Buffer;
  ranges: { callId: string; range: Buffer }[];
}

export interface ServerFrame {
  callId: string;
  hello?: { identityKey: Buffer; challenge: Buffer };
  state?: ReplicaState;
  failure?: Failure;
  acknowledgement?: {
    writeRefusal: Failure | null;
    bankMigrated: boolean;
    bankStartedMigrated: boolean;
    homeGeneration?: number;
  };
  receipts?: ProvenEntries;
  transferStatuses?: { recorded: ProvenEntries | null; absence: Buffer };
  configurationProofs?: { proofs: Buffer[]; hasMore: boolean };
  statement?: Buffer;
}

/** An answer of 256 KiB has fewer than 10,000. */
const MAX_FIELD_COUNT = 32_768;
const MAX_FAILURE_MESSAGE_LENGTH = 1_024;
const LENGTH_DELIMITED_WIRE_TYPE = 2;
const WIRE_TYPES: Record<string, number> = protobuf.types.basic;
const PROTO_PATH = fileURLToPath(new URL("api.proto", import.meta.url));
const SERVER_FRAME = protobuf.loadSync(PROTO_PATH).lookupType("kestrel.v1.ServerFrame");

const definitions = loadSync(PROTO_PATH, {
  longs: String,
  enums: String,
  defaults: true,
});

export const OPEN_SESSION = (definitions["kestrel.v1.Kestrel"] as ServiceDefinition)
  .OpenSession as MethodDefinition<ClientFrame, ServerFrame, ClientFrame, ServerFrame>;

export function convertFailure(failure: Failure): Error {
  return new Error(`${failure.code}: ${failure.message.slice(0, MAX_FAILURE_MESSAGE_LENGTH)}`);
}

/** Counts the fields first, since two bytes can make the parser allocate an object. */
export function decodeServerFrame(message: Buffer): ServerFrame {
  let fieldCount = 0;
  const countFields = (type: protobuf.Type, bytes: Uint8Array): void => {
    for (const reader = protobuf.Reader.create(bytes); reader.pos < reader.len;) {
      const tag = reader.uint32();
      const wireType = tag & 7;
      const field = type.fieldsById[tag >>> 3];
      field?.resolve();
      const isMessage = field?.resolvedType instanceof protobuf.Type;
      const hasLength = isMessage || field?.type === "bytes" || field?.type === "string";
      // The parser reads a known field by its declared type, so another wire type would hide fields.
      const isPacked = field?.repeated && !hasLength && wireType === LENGTH_DELIMITED_WIRE_TYPE;
      const expected = isMessage
        ? LENGTH_DELIMITED_WIRE_TYPE
        : (WIRE_TYPES[field?.type ?? ""] ?? 0);
      requireValid(!field || isPacked || wireType === expected, "a field has another wire type");
      if (isMessage) {
        countFields(field.resolvedType as protobuf.Type, reader.bytes());
      } else if (isPacked) {
        fieldCount += reader.bytes().length;
      } else {
        reader.skipType(wireType);
      }
      requireValid(++fieldCount <= MAX_FIELD_COUNT, `the frame has over ${MAX_FIELD_COUNT} fields`);
    }
  };
  countFields(SERVER_FRAME, message);
  return OPEN_SESSION.responseDeserialize(message);
}
