package io.kestrel.server.datagram;

import io.kestrel.core.runtime.Topic;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * One sender's messages, from their submission until their receiver has every symbol. Lost symbols
 * leave first, then messages of one fragment, then the fragments of larger messages.
 */
final class SymbolQueue {
  private static final int MAX_UNSENT_FRAGMENT_COUNT = Packet.MAX_OUTSTANDING_SYMBOL_COUNT;

  private record Message(long id, Topic topic, byte[] bytes) {}

  private record SentSymbol(Message message, int fragmentIndex, long sentNanos) {}

  private final ArrayDeque<Message> smallMessages = new ArrayDeque<>();
  private final ArrayDeque<Message> largeMessages = new ArrayDeque<>();
  private final NavigableMap<Long, SentSymbol> unacknowledged = new TreeMap<>();
  private final NavigableSet<Long> lostIndexes = new TreeSet<>();
  private long nextMessageId;
  private long nextIndex;
  private int nextLargeFragmentIndex;
  private int unsentFragmentCount;

  /** Appends a message, or returns false if the queue is full. */
  boolean offer(Topic topic, byte[] bytes) {
    int fragmentCount = Fragment.countFragments(bytes);
    ArrayDeque<Message> messages = fragmentCount == 1 ? smallMessages : largeMessages;
    if (unsentFragmentCount + fragmentCount > MAX_UNSENT_FRAGMENT_COUNT) {
      return false;
    }
    unsentFragmentCount += fragmentCount;
    return messages.add(new Message(nextMessageId++, topic, bytes));
  }

  long getNextIndex() {
    return nextIndex;
  }

  boolean isEmpty() {
    return unsentFragmentCount == 0 && unacknowledged.isEmpty();
  }

  boolean hasLostSymbol() {
    return !lostIndexes.isEmpty();
  }

  boolean hasNewSymbol() {
    return unsentFragmentCount > 0
        && (unacknowledged.isEmpty()
            || nextIndex - unacknowledged.firstKey() < Packet.MAX_OUTSTANDING_SYMBOL_COUNT);
  }

  Packet.Source takeLostSymbol(long nowNanos) {
    long index = lostIndexes.removeFirst();
    SentSymbol lost = Objects.requireNonNull(unacknowledged.get(index));
    return recordSymbol(index, lost.message(), lost.fragmentIndex(), nowNanos);
  }

  Packet.Source takeNewSymbol(long nowNanos) {
    unsentFragmentCount--;
    if (!smallMessages.isEmpty()) {
      return recordSymbol(nextIndex++, smallMessages.removeFirst(), 0, nowNanos);
    }
    Message message = largeMessages.getFirst();
    int fragmentIndex = nextLargeFragmentIndex++;
    if (nextLargeFragmentIndex == Fragment.countFragments(message.bytes())) {
      largeMessages.removeFirst();
      nextLargeFragmentIndex = 0;
    }
    return recordSymbol(nextIndex++, message, fragmentIndex, nowNanos);
  }

  /**
   * Drops the received symbols, and returns whether there were any. The others are lost if they
   * left before {@code lostBeforeNanos}.
   */
  boolean recordFeedback(Packet.Feedback feedback, long lostBeforeNanos) {
    int previousCount = unacknowledged.size();
    unacknowledged.headMap(feedback.firstMissingIndex()).clear();
    feedback.receivedSymbols().stream()
        .forEach(offset -> unacknowledged.remove(feedback.firstMissingIndex() + offset));
    lostIndexes.clear();
    unacknowledged.forEach(
        (index, symbol) -> {
          if (symbol.sentNanos() < lostBeforeNanos) {
            lostIndexes.add(index);
          }
        });
    return unacknowledged.size() < previousCount;
  }

  /** Removes every message that may not have arrived, and passes it to {@code sink} in order. */
  void drainTo(BiConsumer<Topic, byte[]> sink) {
    NavigableSet<Message> messages = new TreeSet<>(Comparator.comparingLong(Message::id));
    unacknowledged.values().forEach(symbol -> messages.add(symbol.message()));
    messages.addAll(smallMessages);
    messages.addAll(largeMessages);
    unacknowledged.clear();
    lostIndexes.clear();
    smallMessages.clear();
    largeMessages.clear();
    nextLargeFragmentIndex = 0;
    unsentFragmentCount = 0;
    messages.forEach(message -> sink.accept(message.topic(), message.bytes()));
  }

  private Packet.Source recordSymbol(
      long index, Message message, int fragmentIndex, long nowNanos) {
    unacknowledged.put(index, new SentSymbol(message, fragmentIndex, nowNanos));
    return new Packet.Source(
        index,
        Fragment.create(message.id(), message.topic(), message.bytes(), fragmentIndex).toBytes());
  }
}
