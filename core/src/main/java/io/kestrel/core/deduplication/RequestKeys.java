package io.kestrel.core.deduplication;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.TransferKey;
import io.kestrel.protocol.transfer.TransferLayout;
import io.kestrel.protocol.transfer.UetrLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Enumerates the keys of requests. A transfer has one or two. */
public final class RequestKeys {
  /**
   * Receives the fields of a key, and the distance of its entry from the batch's first position.
   */
  @FunctionalInterface
  public interface NewKeyVisitor {
    void visitKey(int bankId, long idHigh, long idLow, int entryOffset);
  }

  private RequestKeys() {}

  /** Returns the keys of each transfer in turn. */
  public static List<TransferKey> listKeys(Request request) {
    List<TransferKey> keys = new ArrayList<>(request.getKeyCount());
    for (int index = 0; index < request.getTransferCount(); index++) {
      for (int keyIndex = 0; keyIndex < request.getKeyCount(index); keyIndex++) {
        keys.add(request.getTransferKey(index, keyIndex));
      }
    }
    return keys;
  }

  /** Returns the keys, and then the first link key of each transfer that has a UETR. */
  public static List<TransferKey> listLookupKeys(Request request) {
    List<TransferKey> keys = listKeys(request);
    for (int index = 0; index < request.getTransferCount(); index++) {
      if (request.hasUetr(index)) {
        keys.add(UetrLinks.deriveLinkKey(request.getTransferKey(index, 1), 0));
      }
    }
    return keys;
  }

  /**
   * Returns the further links of each new UETR whose alternate ID may have a first one.
   *
   * @param positions those of {@code keys}, which end with the first links
   */
  public static List<TransferKey> listLaterLinkKeys(
      Request request, List<TransferKey> keys, long[] positions) {
    List<TransferKey> laterKeys = new ArrayList<>();
    int offset = 0;
    int linkOffset = request.getKeyCount();
    for (int index = 0; linkOffset < keys.size(); offset += request.getKeyCount(index++)) {
      if (!request.hasUetr(index)) {
        continue;
      }
      if (!TransferIdIndex.isRecorded(positions[offset])
          && !TransferIdIndex.isAbsent(positions[linkOffset])) {
        Stream.iterate(keys.get(linkOffset), UetrLinks::getNextLinkKey)
            .limit(UetrLinks.MAX_LINK_COUNT)
            .skip(1)
            .forEach(laterKeys::add);
      }
      linkOffset++;
    }
    return laterKeys;
  }

  /**
   * Visits each key that the executed {@code payload} records. A certified payload must first pass
   * {@code Ledger.removeVoidRequests}, since a void request records no key.
   */
  public static void forEachNewKey(Payload payload, NewKeyVisitor visitor) {
    forEachNewKey(payload, _ -> {}, visitor);
  }

  /** Does the same, and calls {@code beforeRequest} ahead of each request's keys. */
  public static void forEachNewKey(
      Payload payload, Consumer<Request> beforeRequest, NewKeyVisitor visitor) {
    int requestOffset = 0;
    for (MarkedRequest marked : payload.requests()) {
      beforeRequest.accept(marked.request());
      visitNewKeys(marked, requestOffset, visitor);
      requestOffset += marked.getEntryCount();
    }
  }

  private static void visitNewKeys(MarkedRequest marked, int firstOffset, NewKeyVisitor visitor) {
    Request request = marked.request();
    int entryOffset = firstOffset;
    for (int index = 0; index < request.getTransferCount(); index++) {
      if (marked.duplicates().get(index)) {
        continue;
      }
      if (request.getKeyCount(index) == 1) {
        int offset = request.getTransferOffset(index);
        visitor.visitKey(
            request.getHeader().bankId(),
            TransferLayout.getIdHigh(request.getBuffer(), offset),
            TransferLayout.getIdLow(request.getBuffer(), offset),
            entryOffset++);
        continue;
      }
      for (int keyIndex = 0; keyIndex < request.getKeyCount(index); keyIndex++) {
        if (!marked.isKeyRecorded(index, keyIndex)) {
          visitKey(request.getTransferKey(index, keyIndex), entryOffset, visitor);
        }
      }
      if (marked.addsUetr(index) && marked.getUetrLinkIndex(index) < UetrLinks.MAX_LINK_COUNT) {
        visitKey(
            UetrLinks.deriveLinkKey(
                request.getTransferKey(index, 1), marked.getUetrLinkIndex(index)),
            entryOffset,
            visitor);
      }
      entryOffset++;
    }
  }

  private static void visitKey(TransferKey key, int entryOffset, NewKeyVisitor visitor) {
    visitor.visitKey(key.bankId(), key.idHigh(), key.idLow(), entryOffset);
  }
}
