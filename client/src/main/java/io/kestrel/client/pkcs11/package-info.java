/** Signing with an Ed25519 key in a hardware security module, through PKCS#11. */
@NullMarked
package io.kestrel.client.pkcs11;

import org.jspecify.annotations.NullMarked;
