package io.kestrel.storage.index;

import io.kestrel.protocol.transfer.TransferKey;
import java.util.Arrays;
import java.util.List;

/**
 * A 64-bit hash of transfer IDs.
 *
 * @param seed secret, because banks choose their IDs and could otherwise choose collisions
 */
record IdHash(long seed) {
  long compute(TransferKey key) {
    return compute(key.bankId(), key.idHigh(), key.idLow());
  }

  long[] computeAll(List<TransferKey> keys) {
    long[] hashes = new long[keys.size()];
    Arrays.setAll(hashes, index -> compute(keys.get(index)));
    return hashes;
  }

  long compute(long bankId, long idHigh, long idLow) {
    return TransferKey.computeHash(seed, bankId, idHigh, idLow);
  }
}
