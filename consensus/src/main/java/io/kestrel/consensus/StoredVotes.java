package io.kestrel.consensus;

import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** Reads a stopped voter's stored state. */
public final class StoredVotes {
  private StoredVotes() {}

  /** Returns the subject of the voter's latest commit vote, or null. {@code state} may be empty. */
  public static @Nullable Vote findLockedVote(byte[] state) {
    Lock lock = state.length == 0 ? null : ByteReader.decode(state, VoteState::decode).lock();
    return lock == null ? null : lock.vote();
  }
}
