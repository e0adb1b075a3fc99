package io.kestrel.auditor;

import io.kestrel.ledger.Bank;
import io.kestrel.ledger.Ledger;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.entry.EntryLayout;
import io.kestrel.protocol.entry.RequestSignature;
import io.kestrel.protocol.entry.TransferEntry;
import io.kestrel.protocol.transfer.RequestHeader;
import io.kestrel.protocol.transfer.TransferLayout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries of one request with the key that its bank had registered under its key ID. */
record RecordedRequest(
    long position, RequestSignature signature, @Nullable PublicKey bankKey, List<byte[]> entries) {
  /** Creates the request that starts at {@code position}, without its entries. */
  static RecordedRequest createEmpty(long position, RequestSignature signature, Ledger ledger) {
    Bank bank = ledger.findBank(signature.header().bankId());
    PublicKey key = bank == null ? null : bank.findKey(signature.header().keyId());
    return new RecordedRequest(position, signature, key, new ArrayList<>());
  }

  /** Returns whether a bank's signature must cover {@code entry}. */
  static boolean isSigned(TransferEntry entry) {
    return entry.transfer().getKind().isSubmitted() && !entry.isCreditCopy();
  }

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
