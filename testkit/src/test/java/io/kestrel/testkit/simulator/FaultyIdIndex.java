package io.kestrel.testkit.simulator;

import io.kestrel.core.store.TransferIdIndex;
import io.kestrel.protocol.transfer.TransferKey;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * An index whose look-ups prefer {@code falsePositions}, so that its leader proposes wrong marks.
 */
record FaultyIdIndex(TransferIdIndex delegate, Map<TransferKey, Long> falsePositions)
    implements TransferIdIndex {
  @Override
  public long[] findPositions(List<TransferKey> keys) {
    long[] positions = delegate.findPositions(keys);
    Arrays.setAll(
        positions, index -> falsePositions.getOrDefault(keys.get(index), positions[index]));
    return positions;
  }

  @Override
  public void insertConsecutive(List<TransferKey> keys, long firstPosition) {
    delegate.insertConsecutive(keys, firstPosition);
  }

  @Override
  public void insertAll(List<TransferKey> keys, long[] positions) {
    delegate.insertAll(keys, positions);
  }

  @Override
  public void flush(byte[] coverage, Runnable onDurable) {
    delegate.flush(coverage, onDurable);
  }

  @Override
  public byte[] readCoverage() {
    return delegate.readCoverage();
  }

  @Override
  public void replaceCoverage(byte[] coverage) {
    delegate.replaceCoverage(coverage);
  }
}
