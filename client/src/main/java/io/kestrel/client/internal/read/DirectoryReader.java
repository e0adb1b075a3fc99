package io.kestrel.client.internal.read;

import io.kestrel.client.Directory;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.GetDirectory;
import io.kestrel.protocol.directory.DirectoryEntry;
import io.kestrel.protocol.receipt.DirectoryPage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the directory page by page, and keeps the newest one. Runs on the connection's thread. */
public final class DirectoryReader {
  private Directory newest = Directory.EMPTY;

  public CompletableFuture<Directory> readDirectory(StatementPoll poll) {
    return readPages(poll, new ArrayList<>(), 0);
  }

  /** Continues after {@code entries}, which are of {@code revision}. */
  private CompletableFuture<Directory> readPages(
      StatementPoll poll, List<DirectoryEntry> entries, long revision) {
    Directory known = newest;
    int firstBankId = entries.isEmpty() ? 0 : entries.get(entries.size() - 1).bankId() + 1;
    GetDirectory.Builder query =
        GetDirectory.newBuilder().setFirstBankId(firstBankId).setKnownRevision(known.getRevision());
    return poll.readStatement(
            ClientFrame.newBuilder().setGetDirectory(query),
            DirectoryPage::decode,
            page -> page.firstBankId() == firstBankId && page.minSize() == poll.head().size())
        .thenCompose(
            page -> {
              if (page.revision() == known.getRevision()) {
                return CompletableFuture.completedFuture(known);
              }
              if (!entries.isEmpty() && page.revision() != revision) {
                return readDirectory(poll);
              }
              entries.addAll(page.entries());
              if (page.hasMore()) {
                return readPages(poll, entries, page.revision());
              }
              newest = new Directory(page.revision(), entries);
              return CompletableFuture.completedFuture(newest);
            });
  }
}
