package io.kestrel.command.profile;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.support.GenesisFile;
import io.kestrel.support.PartialFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Names the network in which a profile's bank was last seen to key on UETRs alone. A recovery can
 * void that choice, and the next payment with a TxId would then record the other policy for good.
 */
public record KeyPolicyFile(ClientProfile profile) {
  public void recordChoice(Hash networkId) throws IOException {
    PartialFile.replaceContent(getPath(), (networkId + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Returns whether the choice is of a network that a recovery has ended. */
  boolean hasChoiceBeforeRecovery(Hash networkId) throws IOException {
    if (!Files.exists(getPath())) {
      return false;
    }
    String recordedId = Files.readString(getPath()).strip();
    return !recordedId.equals(networkId.toString())
        && GenesisFile.read(profile.genesisFile()).listLineage().stream()
            .anyMatch(network -> network.getNetworkId().toString().equals(recordedId));
  }

  private Path getPath() {
    return Path.of(profile.stateFile() + ".uetr-only-" + profile.bankId());
  }
}
