package io.kestrel.core.verification;

import io.kestrel.protocol.crypto.PublicKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for a worker. The replicas that admitted them are served round-robin, so a
 * flood delays only its sender, and each one's in the order of admission. Votes wait for the
 * leader's requests, so those take all but one turn in {@link #TURN_CYCLE_LENGTH}; with every turn,
 * a lying leader could keep the requests that it censors unchecked.
 */
final class CheckQueue<T extends RequestCheck> {
  private static final int TURN_CYCLE_LENGTH = 16;

  private final Deque<T> leaderRequests = new ArrayDeque<>();
  private final Map<PublicKey, Deque<T>> queueBySender = new HashMap<>();
  private final Deque<Deque<T>> rotation = new ArrayDeque<>();
  private int turnIndex;
  private int size;

  int getSize() {
    return size;
  }

  void addRequest(T check, boolean fromLeader) {
    size++;
    if (fromLeader) {
      leaderRequests.add(check);
      return;
    }
    Deque<T> queue = queueBySender.computeIfAbsent(check.sender, _ -> new ArrayDeque<>(1));
    if (queue.isEmpty()) {
      rotation.add(queue);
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
    if (rotation.isEmpty() || (turnIndex != 0 && !leaderRequests.isEmpty())) {
      return leaderRequests.remove();
    }
    Deque<T> queue = rotation.remove();
    T check = queue.remove();
    if (queue.isEmpty()) {
      queueBySender.remove(check.sender);
    } else {
      rotation.add(queue);
    }
    return check;
  }
}
