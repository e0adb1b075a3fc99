package io.kestrel.protocol.transfer;

import java.util.Locale;

/** Which identifiers of an ISO 20022 transaction a bank uses as keys. Ordinals are stored. */
public enum KeyPolicy {
  /** The UETR and the {@code TxId} each identify a payment. */
  UETR_AND_TX_ID,

  /** The bank reuses {@code TxId}s, so every transaction needs a UETR. */
  UETR_ONLY;

  /** Returns the lower-case name. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
