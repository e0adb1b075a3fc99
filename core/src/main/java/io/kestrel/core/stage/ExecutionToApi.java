package io.kestrel.core.stage;

import io.kestrel.protocol.batch.Payload;
import io.kestrel.protocol.merkle.TreeHead;
import io.kestrel.protocol.receipt.Certified;
import io.kestrel.protocol.receipt.Checkpoint;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The messages of execution to the API. Each view is published after its keys are indexed. */
public interface ExecutionToApi {
  /** An executed batch of this replica's cluster, without its void requests. */
  record OwnBatch(Payload payload, long firstPosition) {}

  /**
   * Reports the cut that follows the previous view.
   *
   * @param epochStartHead the tree head if the cut has changed the own cluster's epoch
   */
  void onCutExecuted(ApiView view, List<OwnBatch> ownBatches, @Nullable TreeHead epochStartHead);

  /**
   * Reports a view after unreported cuts: those of a snapshot, or those that found the port full.
   */
  void onCutsSkipped(ApiView view, TreeHead head);

  /** Follows a cut that has added entries within an epoch, once they are hashed. */
  void onTreeHead(TreeHead head, long cutMillis);

  /**
   * Replies with a checkpoint of at least {@code minSize}, unless a later call replaces this one.
   */
  void awaitCheckpoint(long minSize, Consumer<Certified<Checkpoint>> reply);

  /** Ends all sessions, and refuses new ones, with {@code reason}. */
  void stopAnswering(String reason);
}
