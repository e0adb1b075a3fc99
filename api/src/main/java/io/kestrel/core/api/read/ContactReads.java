package io.kestrel.core.api.read;

import io.kestrel.core.api.call.Call;
import io.kestrel.core.api.call.ExecutedState;
import io.kestrel.core.api.session.Permissions;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.ContactTable;
import io.kestrel.ledger.LedgerView;
import io.kestrel.protocol.api.GetContacts;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.directory.BankContact;
import io.kestrel.protocol.genesis.Topology;
import io.kestrel.protocol.receipt.ContactPage;
import io.kestrel.protocol.receipt.FrameBytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Signs pages of the mailboxes and the banks' contacts. */
public final class ContactReads {
  /** The ledger replaces each of these instances when it changes, so a comparison is cheap. */
  private record Source(ContactTable.Image table, List<Bank> banks, Topology topology) {}

  private final ExecutedState state;
  private final StatementReads statements;
  private @Nullable Source source;
  private List<BankContact> contacts = List.of();
  private Hash revision = Hash.ZERO;

  public ContactReads(ExecutedState state, StatementReads statements) {
    this.state = state;
    this.statements = statements;
  }

  public void getContacts(Call call, Permissions permissions) {
    var _ = permissions.requireAny(call);
    GetContacts query = call.getFrame().getGetContacts();
    int firstIndex = (int) Call.requireNonNegative("first_index", query.getFirstIndex());
    LedgerView ledger = state.getLedger();
    updateContacts(new Source(ledger.getContactTable(), ledger.listBanks(), ledger.getTopology()));
    boolean isKnown = query.getKnownRevision().equals(FrameBytes.encode(revision));
    int startIndex = isKnown ? contacts.size() : Math.min(firstIndex, contacts.size());
    int endIndex = startIndex;
    for (int keyCount = 0;
        keyCount < ContactPage.MAX_KEY_COUNT && endIndex < contacts.size();
        endIndex++) {
      keyCount += contacts.get(endIndex).signingKeys().size();
    }
    statements.replySigned(
        call,
        new ContactPage(
            state.getClusterId(),
            state.getEpoch(),
            call.getFrame().getMinSize(),
            revision,
            firstIndex,
            isKnown || firstIndex > 0 ? List.of() : ledger.getContactTable().listMailboxes(),
            contacts.subList(startIndex, endIndex),
            endIndex < contacts.size()));
  }

  private void updateContacts(Source current) {
    if (!current.equals(source)) {
      contacts = current.table().listContacts(current.banks(), current.topology());
      revision =
          Hash.compute(
              Domain.CONTACT_PAGE,
              new ByteWriter()
                  .writeList(current.table().listMailboxes())
                  .writeList(contacts)
                  .takeBytes());
    }
    source = current;
  }
}
