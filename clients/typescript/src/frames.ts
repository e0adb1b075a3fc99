import { fileURLToPath } from "node:url";
import { loadSync, type MethodDefinition, type ServiceDefinition } from "@grpc/proto-loader";

// The fields of api.proto that this client uses. 64-bit integers are decimal strings.

export interface ClientFrame {
  callId?: string;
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
  findTransfers?: { bankId: number; transferIds: Buffer[]; absentBeforeMillis: string };
}

export interface Failure {
  code: string;
  message: string;
}

export interface ReplicaState {
  writeRefusal: Failure | null;
  chainTimeMillis: string;
  pushIntervalMillis: number;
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
  acknowledgement?: { writeRefusal: Failure | null };
  receipts?: ProvenEntries;
  transferStatuses?: { recorded: ProvenEntries | null; absence: Buffer };
  configurationProofs?: { proofs: Buffer[]; hasMore: boolean };
  statement?: Buffer;
}

const definitions = loadSync(fileURLToPath(new URL("api.proto", import.meta.url)), {
  longs: String,
  enums: String,
  defaults: true,
});

export const OPEN_SESSION = (definitions["kestrel.v1.Kestrel"] as ServiceDefinition)
  .OpenSession as MethodDefinition<ClientFrame, ServerFrame, ClientFrame, ServerFrame>;

export function convertFailure(failure: Failure): Error {
  return new Error(`${failure.code}: ${failure.message}`);
}
