import { createPublicKey, hash, sign, verify, type KeyObject } from "node:crypto";

/** The first byte of a hashed or signed message, which states its purpose. */
export enum Domain {
  MerkleLeaf = 0x00,
  MerkleNode = 0x01,
  Genesis = 0x10,
  Configuration = 0x11,
  BatchHeader = 0x12,
  Transfer = 0x14,
  TransferList = 0x15,
  Request = 0x16,
  CommitVote = 0x19,
  Checkpoint = 0x1c,
  Session = 0x20,
  TlsBinding = 0x21,
  AbsenceStatement = 0x40,
  ConfigurationStatement = 0x41,
  ProgressStatement = 0x42,
}

export const HASH_BYTES = 32;
export const KEY_BYTES = 32;
export const SIGNATURE_BYTES = 64;

export function computeHash(domain: Domain, ...parts: Buffer[]): Buffer {
  // A digest that is returned as a Buffer has its own allocation, which costs more than the hash.
  return Buffer.from(
    hash("sha256", Buffer.concat([Buffer.of(domain), ...parts]), "binary"),
    "binary",
  );
}

/** Ed25519 signatures that are bound to one network. */
export class SigningContext {
  constructor(readonly networkId: Buffer) {}

  sign(privateKey: KeyObject, domain: Domain, message: Buffer): Buffer {
    return sign(null, this.getSignedBytes(domain, message), privateKey);
  }

  isValidSignature(publicKey: Buffer, domain: Domain, message: Buffer, signature: Buffer): boolean {
    const key = createPublicKey({
      format: "jwk",
      key: { kty: "OKP", crv: "Ed25519", x: publicKey.toString("base64url") },
    });
    return verify(null, this.getSignedBytes(domain, message), key, signature);
  }

  private getSignedBytes(domain: Domain, message: Buffer): Buffer {
    return Buffer.concat([Buffer.of(domain), this.networkId, message]);
  }
}
