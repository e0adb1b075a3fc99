package io.kestrel.core.sync.index;

import io.kestrel.core.store.IdRows;
import io.kestrel.core.store.RunManifest;
import io.kestrel.core.sync.message.SyncRequest;
import io.kestrel.core.sync.message.SyncResponse;
import io.kestrel.core.sync.request.FastestPeerClient;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.runtime.Diagnostics;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks up keys in the proved blocks of a remote run. Used on the execution stage. */
record RunBlockReader(FastestPeerClient peers, Diagnostics diagnostics) {
  /** Makes one attempt. {@code onResult} receives each key's position in {@code run}, or null. */
  void findPositions(
      RunManifest run, List<TransferKey> keys, Consumer<long @Nullable []> onResult) {
    diagnostics.countEvent("id_blocks_requested");
    peers.sendRequest(
        new SyncRequest.GetRunBlocks(run.getRun(), keys),
        response ->
            verifyBlocks(run, keys, response.requireType(SyncResponse.RunBlocks.class).blocks()),
        onResult);
  }

  private static long[] verifyBlocks(
      RunManifest run, List<TransferKey> keys, List<RunManifest.ProvedBlock> blocks) {
    if (blocks.size() != keys.size()) {
      throw new VerificationException(
          "response has blockCount=%d, expected %d".formatted(blocks.size(), keys.size()));
    }
    long[] rows = IdRows.encodeKeys(keys);
    return IntStream.range(0, keys.size())
        .mapToLong(index -> run.findPosition(rows, index * IdRows.WORD_COUNT, blocks.get(index)))
        .toArray();
  }
}
