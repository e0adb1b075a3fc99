package io.kestrel.core.verification;

import io.kestrel.protocol.batch.MarkedRequest;
import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.transfer.Request;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** Enumerates the keys of requests. A transfer has one or two. */
public final class RequestKeys {
  private RequestKeys() {}

  /** Returns the keys of each transfer in turn, which is the order of a look-up's positions. */
  public static List<TransferKey> listKeys(Request request) {
    List<TransferKey> keys = new ArrayList<>(request.getTransferCount());
    for (int index = 0; index < request.getTransferCount(); index++) {
      for (int keyIndex = 0; keyIndex < request.getKeyCount(index); keyIndex++) {
        keys.add(request.getTransferKey(index, keyIndex));
      }
    }
    return keys;
  }

  /**
   * Visits each key that the batch of {@code payload} records, with the distance of its entry from
   * the batch's first position.
   */
  public static void forEachNewKey(Payload payload, ObjIntConsumer<TransferKey> visitor) {
    forEachNewKey(payload, _ -> {}, visitor);
  }

  /** Does the same, and calls {@code beforeRequest} ahead of each request's keys. */
  public static void forEachNewKey(
      Payload payload, Consumer<Request> beforeRequest, ObjIntConsumer<TransferKey> visitor) {
    int requestOffset = 0;
    for (MarkedRequest marked : payload.requests()) {
      Request request = marked.request();
      beforeRequest.accept(request);
      int entryOffset = requestOffset;
      for (int index = 0; index < request.getTransferCount(); index++) {
        for (int keyIndex = 0; keyIndex < request.getKeyCount(index); keyIndex++) {
          if (!marked.isKeyRecorded(index, keyIndex)) {
            visitor.accept(request.getTransferKey(index, keyIndex), entryOffset);
          }
        }
        entryOffset += marked.duplicates().get(index) ? 0 : 1;
      }
      requestOffset += marked.getEntryCount();
    }
  }
}
