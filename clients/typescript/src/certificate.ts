import type { X509Certificate } from "node:crypto";
import { ByteReader, requireValid, VERSION } from "./codec.js";
import { Domain, KEY_BYTES, SIGNATURE_BYTES, type SigningContext } from "./crypto.js";

/** Returns the identity key that signed a replica's self-signed TLS certificate. */
export function verifyBinding(context: SigningContext, certificate: X509Certificate): Buffer {
  // The signature authenticates the binding wherever it is found, so no DER parser is needed.
  const prefix = Buffer.concat([VERSION, context.networkId]);
  const offset = certificate.raw.indexOf(prefix);
  requireValid(
    offset >= 0,
    `the replica is not of networkId=${context.networkId.toString("hex")}; check the genesis file`,
  );
  const reader = new ByteReader(certificate.raw.subarray(offset + prefix.length));
  const identityKey = reader.readRaw(KEY_BYTES);
  const message = Buffer.concat([
    VERSION,
    certificate.publicKey.export({ type: "spki", format: "der" }),
  ]);
  requireValid(
    context.isValidSignature(
      identityKey,
      Domain.TlsBinding,
      message,
      reader.readRaw(SIGNATURE_BYTES),
    ),
    `the certificate is not signed by its identityKey=${identityKey.toString("hex")}`,
  );
  return identityKey;
}
