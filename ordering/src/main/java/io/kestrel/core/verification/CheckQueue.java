package io.kestrel.core.verification;

import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for a worker. Their receivers are served round-robin, so a flood delays
 * only its sender. Requests that a vote waits for take all but one turn in {@link
 * #TURN_CYCLE_LENGTH}; with every turn, a lying leader could keep those that it censors unattested.
 */
final class CheckQueue<T extends RequestCheck> {
  private static final int TURN_CYCLE_LENGTH = 16;

  private final Deque<T> proposedRequests = new ArrayDeque<>();
  private final Map<PublicKey, Deque<T>> queueByReceiver = new HashMap<>();
  private final Deque<PublicKey> rotation = new ArrayDeque<>();
  private int turnIndex;
  private int size;

  int getSize() {
    return size;
  }

  /** {@code receiver} is null if a vote waits for {@code check}. */
  void addRequest(T check, @Nullable PublicKey receiver) {
    size++;
    if (receiver == null) {
      proposedRequests.add(check);
      return;
    }
    Deque<T> queue = queueByReceiver.computeIfAbsent(receiver, _ -> new ArrayDeque<>());
    if (queue.isEmpty()) {
      rotation.add(receiver);
    }
    queue.add(check);
  }

  /** Removes the request whose turn it is; returns null if the queue is empty. */
  @Nullable T pollRequest() {
    if (size == 0) {
      return null;
    }
    size--;
    turnIndex = (turnIndex + 1) % TURN_CYCLE_LENGTH;
    if (rotation.isEmpty() || (turnIndex != 0 && !proposedRequests.isEmpty())) {
      return proposedRequests.remove();
    }
    PublicKey receiver = rotation.remove();
    Deque<T> queue = Objects.requireNonNull(queueByReceiver.get(receiver));
    T check = queue.remove();
    if (queue.isEmpty()) {
      queueByReceiver.remove(receiver);
    } else {
      rotation.add(receiver);
    }
    return check;
  }
}
