package io.kestrel.client.internal.read;

import io.kestrel.client.BankIdentity;
import io.kestrel.client.Verified;
import io.kestrel.client.internal.ConnectionCore;
import io.kestrel.client.internal.session.CallContext;
import io.kestrel.protocol.api.ClientFrame;
import io.kestrel.protocol.api.GetIdentity;
import io.kestrel.protocol.receipt.Checkpoint;
import io.kestrel.protocol.receipt.IdentityStatement;
import java.util.concurrent.CompletableFuture;

/** One call's read of a {@link BankIdentity} from f + 1 voters. Runs on the connection's thread. */
public record IdentityReader(
    ConnectionCore core, CallContext callContext, Checkpoint head, int bankId) {
  public CompletableFuture<Verified<BankIdentity>> readIdentity() {
    return new StatementPoll(core, callContext, head)
        .readStatement(
            ClientFrame.newBuilder().setGetIdentity(GetIdentity.newBuilder().setBankId(bankId)),
            IdentityStatement::decode,
            answer -> answer.bankId() == bankId && answer.minSize() == head.size())
        .thenApply(answer -> new Verified<>(convertStatement(answer), head));
  }

  private static BankIdentity convertStatement(IdentityStatement statement) {
    return new BankIdentity(
        statement.migrationPosition(), statement.keyPolicy(), statement.rulesVersion());
  }
}
