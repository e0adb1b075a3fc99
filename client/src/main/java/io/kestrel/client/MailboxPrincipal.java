package io.kestrel.client;

import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.session.Principal;
import java.time.Duration;

/** A region's mailbox as a client of the ledger. It reads no entry and no balance. */
public final class MailboxPrincipal extends PrincipalClient {
  private final Principal principal;

  MailboxPrincipal(ConnectionCore core, Duration timeout, Principal principal) {
    super(core, timeout);
    this.principal = principal;
  }

  @Override
  Principal getPrincipal() {
    return principal;
  }
}
