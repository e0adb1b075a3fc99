package io.kestrel.storage;

import io.kestrel.protocol.membership.Configuration;
import java.util.List;

/** The first entries of a backup, and the proofs that lead to {@code configurations}. */
public record BackupPrefix(long entryCount, List<Configuration> configurations) {
  public static final BackupPrefix EMPTY = new BackupPrefix(0, List.of());
}
