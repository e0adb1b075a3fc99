package io.kestrel.core.store;

import io.kestrel.protocol.command.IdRun;
import org.jspecify.annotations.Nullable;

/** The {@link SecondFilter}s of archived runs. Thread-safe. Damage deletes those of the run. */
public interface SecondFilterStore {
  boolean hasFilters(IdRun run);

  /** Returns the filters of consecutive partitions, or null. Blocks. */
  byte @Nullable [] readFilters(RunManifest manifest, int firstPartition, int endPartition);

  /** Stores trusted filters, from {@code firstPartition} on, for {@link #addFilters}. Blocks. */
  void writeFilters(RunManifest manifest, int firstPartition, byte[] filters);

  /** Makes the written filters of all partitions durable, and uses them in look-ups. Blocks. */
  void addFilters(RunManifest manifest);
}
