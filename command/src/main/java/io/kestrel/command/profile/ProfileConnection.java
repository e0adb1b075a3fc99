package io.kestrel.command.profile;

import io.kestrel.client.AccountReader;
import io.kestrel.client.BankClient;
import io.kestrel.client.ClientSettings;
import io.kestrel.client.KestrelException;
import io.kestrel.client.PrincipalClient;
import io.kestrel.client.RegionConnection;
import io.kestrel.client.Signer;
import io.kestrel.client.TransferReceipt;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.TimeoutOption;
import io.kestrel.protocol.api.ErrorCode;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.transfer.KeyPolicy;
import io.kestrel.support.InputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An open connection with the bank or the auditor of a profile. */
public final class ProfileConnection implements AutoCloseable {
  private final ClientProfile profile;
  private final RegionConnection connection;
  private final AccountReader reader;
  private final TimeoutOption timeoutOption;
  private boolean isKeyPolicyChecked;

  public ProfileConnection(
      ClientProfile profile, ClientSettings settings, TimeoutOption timeoutOption)
      throws IOException {
    Signer signer = profile.readSigner();
    Integer bankId = profile.bankId();
    this.profile = profile;
    this.timeoutOption = timeoutOption;
    this.connection = profile.openConnection(settings.withTimeout(timeoutOption.getTimeout()));
    this.reader =
        bankId == null
            ? connection.openAuditor(signer)
            : connection
                .openBank(bankId, profile.keyId(), signer)
                .withResendIndex(deriveResendIndexFile(profile, connection.getNetworkId()));
  }

  /** Profiles of several banks or networks may share the directory. */
  public static Path deriveResendIndexFile(ClientProfile profile, Hash networkId) {
    return profile
        .stateFile()
        .resolveSibling(
            String.format(Locale.ROOT, "resend-index-%.16s-%d", networkId, profile.bankId()));
  }

  public ClientProfile getProfile() {
    return profile;
  }

  public Hash getNetworkId() {
    return connection.getNetworkId();
  }

  public AccountReader getReader() {
    return reader;
  }

  /** Returns the profile's bank, or throws {@link InputException} if it is an auditor's. */
  public BankClient getBank() {
    if (reader instanceof BankClient bank) {
      restoreKeyPolicy(bank);
      return bank;
    }
    throw new InputException("the profile has no bank_id, expected a bank's profile");
  }

  /** Repeats a choice of {@code --uetr-only} that a recovery has voided. */
  private synchronized void restoreKeyPolicy(BankClient bank) {
    KeyPolicyFile file = new KeyPolicyFile(profile);
    try {
      if (!isKeyPolicyChecked && file.hasChoiceBeforeRecovery(getNetworkId())) {
        if (await(bank.getIdentity()).value().keyPolicy() == null) {
          var _ = await(bank.migrateBank(KeyPolicy.UETR_ONLY));
        }
        file.recordChoice(getNetworkId());
      }
      isKeyPolicyChecked = true;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the bank that a read is about: {@code requestedBankId}, or else the profile's. */
  public int selectBankId(@Nullable Integer requestedBankId) {
    if (reader instanceof BankClient bank) {
      if (requestedBankId != null && requestedBankId != bank.getBankId()) {
        throw new InputException(
            "--bank=%d, expected the profile's bank_id=%d: only an auditor reads other banks"
                .formatted(requestedBankId, bank.getBankId()));
      }
      return bank.getBankId();
    }
    if (requestedBankId == null) {
      throw new InputException("the profile has no bank_id: name the bank with --bank");
    }
    return requestedBankId;
  }

  /** Makes a call that needs no role. A profile without a bank may be an operator's. */
  public <T> T awaitInAnyRole(Function<PrincipalClient, CompletableFuture<T>> call)
      throws IOException {
    try {
      return await(call.apply(reader));
    } catch (CommandFailure failure) {
      if (profile.bankId() == null
          && failure.getCause() instanceof KestrelException cause
          && cause.getCode() == ErrorCode.UNKNOWN_KEY) {
        return await(call.apply(connection.openOperator(profile.readSigner())));
      }
      throw failure;
    }
  }

  /** Reads the reservation at {@code position} of this network, or fails the command. */
  public TransferReceipt readReservation(long position) {
    return await(reader.getReservation(position, reader.getRecoveryCount()));
  }

  /** Returns the result of a call, or fails the command with its error. */
  public <T> T await(CompletableFuture<T> call) {
    return timeoutOption.awaitSdkCall(call);
  }

  @Override
  public void close() {
    connection.close();
  }
}
