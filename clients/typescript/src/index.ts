export { BankClient } from "./bank-client.js";
export type { BankClientOptions } from "./bank-client.js";
export { VerificationError } from "./codec.js";
export type { Configuration } from "./configuration.js";
export { SigningContext } from "./crypto.js";
export { parseBootstrapList, parseGenesis, type Genesis } from "./genesis.js";
export { verifyReceipt, type Checkpoint, type ProvenRange } from "./receipt.js";
export type { Outcome, Recorded, Unrecorded } from "./submission.js";
export type { Transfer } from "./transfer.js";
