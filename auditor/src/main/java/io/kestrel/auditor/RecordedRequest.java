package io.kestrel.auditor;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of one request with the key that its bank had registered under its key ID. */
record RecordedRequest(
    long position, RequestSignature signature, @Nullable PublicKey bankKey, List<byte[]> entries) {
  @Nullable Finding verifySignature(SigningContext signing) {
    List<Hash> hashes = new ArrayList<>(entries.size());
    for (byte[] entry : entries) {
      hashes.add(TransferLayout.computeHash(entry, EntryLayout.getTransferOffset(entry)));
    }
    if (bankKey != null && signature.isValid(signing, bankKey, hashes)) {
      byte[] first = entries.getFirst();
      return TransferLayout.hasValidCoSignatures(
              signing, first, EntryLayout.getTransferOffset(first), signature.header().bankId())
          ? null
          : new Finding(position, "a co-signature of the group is invalid");
    }
    RequestHeader header = signature.header();
    return new Finding(
        position,
        "the request at positions %d to %d is not signed by keyId=%d of bankId=%d"
            .formatted(position, position + entries.size() - 1, header.keyId(), header.bankId()));
  }
}
