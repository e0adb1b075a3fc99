package io.kestrel.server.datagram;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Joins the fragments of one sender's messages, in bounded memory. */
final class MessageAssembler {
  /** Only one incomplete message of a correct sender starts below the first missing symbol. */
  static final int MAX_FRAGMENT_COUNT =
      Packet.MAX_OUTSTANDING_SYMBOL_COUNT + Fragment.MAX_COUNT_PER_MESSAGE;

  private final Map<Long, NavigableMap<Integer, byte[]>> contentsByMessageId = new HashMap<>();
  private int fragmentCount;

  /** Returns the message that {@code fragment} completes, or null. */
  byte @Nullable [] addFragment(Fragment fragment) {
    Packet.requireAtMost("incompleteFragmentCount", fragmentCount + 1L, MAX_FRAGMENT_COUNT);
    NavigableMap<Integer, byte[]> contents =
        contentsByMessageId.computeIfAbsent(fragment.messageId(), _ -> new TreeMap<>());
    if (contents.put(fragment.index(), fragment.content()) == null) {
      fragmentCount++;
    }
    if (contents.size() <= fragment.lastIndex()) {
      return null;
    }
    contentsByMessageId.remove(fragment.messageId());
    fragmentCount -= contents.size();
    byte[] message = new byte[contents.values().stream().mapToInt(content -> content.length).sum()];
    contents.values().forEach(ByteBuffer.wrap(message)::put);
    return message;
  }

  int getFragmentCount() {
    return fragmentCount;
  }

  void clear() {
    contentsByMessageId.clear();
    fragmentCount = 0;
  }
}
