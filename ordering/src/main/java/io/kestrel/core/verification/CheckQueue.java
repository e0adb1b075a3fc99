package io.kestrel.core.verification;

import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.transfer.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for a worker. The banks of all sources are served round-robin, so a flood
 * delays only itself. Votes wait for the leader's requests, so those take all but one turn in
 * {@link #TURN_CYCLE_LENGTH}; with every turn, a lying leader could keep the requests that it
 * censors unchecked.
 */
final class CheckQueue<T extends RequestCheck> {
  private static final int TURN_CYCLE_LENGTH = 16;

  private final Deque<T> leaderRequests = new ArrayDeque<>();
  private final Map<Flow, Deque<T>> queueByFlow = new HashMap<>();
  private final Deque<Deque<T>> rotation = new ArrayDeque<>();
  private int turnIndex;
  private int size;

  private record Flow(PublicKey sender, int bankId) {
    Flow(PublicKey sender, Request request) {
      this(sender, request.getHeader().bankId());
    }
  }

  int getSize() {
    return size;
  }

  /**
   * Returns how many requests of {@code sender}, of the bank of {@code request}, wait for a turn.
   */
  int getFlowSize(PublicKey sender, Request request) {
    Deque<T> queue = queueByFlow.get(new Flow(sender, request));
    return queue == null ? 0 : queue.size();
  }

  void addRequest(T check, boolean fromLeader) {
    size++;
    if (fromLeader) {
      leaderRequests.add(check);
      return;
    }
    Deque<T> queue =
        queueByFlow.computeIfAbsent(
            new Flow(check.sender, check.request), _ -> new ArrayDeque<>(1));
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
      queueByFlow.remove(new Flow(check.sender, check.request));
    } else {
      rotation.add(queue);
    }
    return check;
  }
}
