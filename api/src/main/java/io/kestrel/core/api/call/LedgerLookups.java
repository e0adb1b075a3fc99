package io.kestrel.core.api.call;

import io.kestrel.core.stage.ApiToExecution;
import io.kestrel.ledger.Account;
import io.kestrel.ledger.Bank;
import io.kestrel.ledger.ClusterState;
import io.kestrel.ledger.LedgerReader;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.api.Failure;
import io.kestrel.protocol.entry.Entry;
import org.jspecify.annotations.Nullable;

/** Looks up what a call names in the executed ledger, and says why it cannot be used. */
public final class LedgerLookups {
  private LedgerLookups() {}

  public static Bank requireBank(LedgerReader ledger, int bankId) {
    Bank bank = ledger.findBank(bankId);
    if (bank == null) {
      throw new CallException(
          ErrorCode.UNKNOWN_BANK,
          "bankId=%d is not admitted at this replica's ledgerSize=%d; an operator must admit it first"
              .formatted(bankId, ledger.getSize()));
    }
    return bank;
  }

  public static Account requireAccount(ApiToExecution execution, long accountId) {
    Account account = execution.findAccount(accountId);
    if (account == null) {
      throw new CallException(
          ErrorCode.NOT_FOUND, "account=%d does not exist".formatted(accountId));
    }
    return account;
  }

  public static ClusterState requireCluster(LedgerReader ledger, int clusterId) {
    ClusterState cluster = ledger.findCluster(clusterId);
    if (cluster == null) {
      throw new CallException(
          ErrorCode.NOT_FOUND,
          "clusterId=%d, expected 0 to %d".formatted(clusterId, ledger.getClusters().size() - 1));
    }
    return cluster;
  }

  /** Returns the failure that names the bank's home, or null if that is {@code clusterId}. */
  public static @Nullable Failure findWrongRegion(LedgerReader ledger, int bankId, int clusterId) {
    int homeClusterId = requireBank(ledger, bankId).homeClusterId();
    if (homeClusterId == clusterId) {
      return null;
    }
    // A call that waited here during the retirement is repeated at the successor.
    // A joiner's ledger may not list its own region yet.
    ClusterState own = ledger.findCluster(clusterId);
    boolean isRetired = own != null && own.getRetirementPosition() != Entry.NO_POSITION;
    String region = ledger.getClusters().get(homeClusterId).getName();
    return Failure.newBuilder()
        .setCode(ErrorCode.WRONG_REGION)
        .setHomeClusterId(homeClusterId)
        .setBankMoved(requireBank(ledger, bankId).homeGeneration() > 0 || isRetired)
        .setMessage(
            "bankId=%d has its home in region=%s (clusterId=%d), not clusterId=%d; connect there"
                .formatted(bankId, region, homeClusterId, clusterId))
        .build();
  }

  /** Returns why {@code clusterId} refuses every write of the bank, or null. */
  public static @Nullable Failure findWriteRefusal(LedgerReader ledger, int bankId, int clusterId) {
    Failure wrongRegion = findWrongRegion(ledger, bankId, clusterId);
    return wrongRegion == null && requireBank(ledger, bankId).suspended()
        ? Failures.create(
            ErrorCode.BANK_SUSPENDED, requireBank(ledger, bankId).describeSuspension())
        : wrongRegion;
  }
}
