package io.kestrel.client.internal.read;

import io.kestrel.client.Contacts;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.GetContacts;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.receipt.ContactPage;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One call's read of the {@link Contacts} from f + 1 voters. Runs on the connection's thread. */
public record ContactReader(StatementPoll poll) {
  /** Completes with {@code known} itself if that is current. */
  public CompletableFuture<Contacts> readContacts(Contacts known) {
    return readPage(known.getRevision(), 0)
        .thenCompose(
            first ->
                first.revision().equals(known.getRevision())
                    ? CompletableFuture.completedFuture(known)
                    : readRemainingPages(first, first, new ArrayList<>(), first.revision()));
  }

  /**
   * A bank's index never changes, so pages of several revisions still list each bank once. Their
   * result has no revision, which makes the next call read them again.
   */
  private CompletableFuture<Contacts> readRemainingPages(
      ContactPage first, ContactPage last, List<BankContact> contacts, Hash commonRevision) {
    contacts.addAll(last.contacts());
    Hash revision = last.revision().equals(commonRevision) ? commonRevision : Hash.ZERO;
    return last.hasMore()
        ? readPage(Hash.ZERO, contacts.size())
            .thenCompose(next -> readRemainingPages(first, next, contacts, revision))
        : CompletableFuture.completedFuture(new Contacts(revision, first.mailboxes(), contacts));
  }

  private CompletableFuture<ContactPage> readPage(Hash knownRevision, int firstIndex) {
    return poll.readStatement(
        ClientFrame.newBuilder()
            .setGetContacts(
                GetContacts.newBuilder()
                    .setFirstIndex(firstIndex)
                    .setKnownRevision(FrameBytes.encode(knownRevision))),
        ContactPage::decode,
        page -> page.firstIndex() == firstIndex && page.minSize() == poll.head().size());
  }
}
