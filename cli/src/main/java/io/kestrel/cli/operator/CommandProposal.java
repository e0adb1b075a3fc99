package io.kestrel.cli.operator;

import io.kestrel.client.Signer;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.CommandSignature;
import io.kestrel.protocol.command.RegionOperation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.file.AtomicFiles;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.server.export.CommandCells;
import io.kestrel.support.InputException;
import io.kestrel.support.TomlValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command on its way between operators' machines. The file holds no description, since one could
 * differ from the bytes that get signed; {@link #describe} decodes those bytes.
 *
 * @param addedClusterId the ID that the replicas of an added region have, if known. It is unsigned,
 *     and can only make {@code proposal submit} refuse the file.
 */
record CommandProposal(
    Hash networkId, SignedCommand signedCommand, @Nullable Integer addedClusterId) {
  private static final int VERSION = 1;
  private static final int VERSION_WITH_CLUSTER_ID = 2;

  record Summary(
      Hash networkId,
      Hash commandHash,
      String approvers,
      long sequence,
      int sequenceCount,
      @Nullable String expiry,
      List<String> operations,
      List<PublicKey> signers) {}

  /** Reads {@code file}, and checks each signature in it. */
  static CommandProposal read(Path file) {
    return TomlValue.readFile(file, CommandProposal::parse);
  }

  private static CommandProposal parse(TomlValue root) {
    root.requireKeysAmong(List.of("version", "network_id", "signed_command", "cluster_id"));
    root.getChild("version").getInt(VERSION, VERSION_WITH_CLUSTER_ID);
    TomlValue clusterId = root.getChild("cluster_id");
    CommandProposal proposal =
        new CommandProposal(
            root.getChild("network_id").parseString(Hash::parseHex, "64 hexadecimal digits"),
            root.getChild("signed_command")
                .parseString(
                    hex -> ByteReader.decode(HexFormat.of().parseHex(hex), SignedCommand::decode),
                    "an unedited command"),
            clusterId.isMissing() ? null : clusterId.getInt(0, RegionOperation.MAX_CLUSTER_ID));
    for (CommandSignature signature : proposal.signedCommand.signatures()) {
      if (!signature.isValid(proposal.getSigningContext(), proposal.getCommand())) {
        throw new InputException(
            "the signature of key=%s is invalid; the file was changed after it was signed"
                .formatted(signature.key()));
      }
    }
    return proposal;
  }

  Command getCommand() {
    return signedCommand.command();
  }

  void requireNetwork(Hash expectedId) {
    if (!networkId.equals(expectedId)) {
      throw new InputException(
          "the proposal has networkId=%s, expected the profile's networkId=%s"
              .formatted(networkId, expectedId));
    }
  }

  CommandProposal addSignature(Signer signer) {
    return new CommandProposal(
        networkId,
        signedCommand.addSignature(getSigningContext(), signer.getPublicKey(), signer::sign),
        addedClusterId);
  }

  /** Returns this proposal with the signatures of {@code copy} too. */
  CommandProposal merge(CommandProposal copy) {
    if (!copy.networkId.equals(networkId) || !copy.getCommand().equals(getCommand())) {
      throw new InputException(
          "the files have commandHash=%s and %s, expected copies of one proposal"
              .formatted(getCommand().computeHash(), copy.getCommand().computeHash()));
    }
    SignedCommand merged = signedCommand;
    for (CommandSignature signature : copy.signedCommand.signatures()) {
      merged = merged.addSignature(signature);
    }
    return new CommandProposal(networkId, merged, addedClusterId);
  }

  void create(Path file) throws IOException {
    Files.writeString(file, format(), StandardOpenOption.CREATE_NEW);
  }

  /** Replaces {@code file} atomically, so that an interruption loses no earlier signature. */
  void replace(Path file) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(temporaryFile, format());
    AtomicFiles.replaceFile(temporaryFile, file);
  }

  /** Names the approvers' region if {@code genesis} lists it. */
  Summary summarize(@Nullable Genesis genesis) {
    Command command = getCommand();
    return new Summary(
        networkId,
        command.computeHash(),
        describeApprovers(genesis),
        command.sequence(),
        command.sequenceCount(),
        command.expiryMillis() == Command.NO_EXPIRY
            ? null
            : Instant.ofEpochMilli(command.expiryMillis()).toString(),
        command.operations().stream().map(CommandCells::formatOperation).toList(),
        signedCommand.signatures().stream().map(CommandSignature::key).toList());
  }

  String describeApprovers(@Nullable Genesis genesis) {
    if (!(getCommand().scope() instanceof Scope.RegionScope(int clusterId))) {
      return "the network's operators";
    }
    if (genesis != null) {
      requireNetwork(genesis.getNetworkId());
    }
    return genesis != null && clusterId < genesis.getClusters().size()
        ? "the operators of region " + genesis.getClusters().get(clusterId).name()
        : "the operators of the region with cluster_id=" + clusterId;
  }

  String describe(@Nullable Genesis genesis) {
    Summary summary = summarize(genesis);
    StringBuilder text = new StringBuilder();
    text.append("Network:   ").append(networkId).append('\n');
    text.append("Command:   ").append(summary.commandHash()).append('\n');
    text.append("Approvers: %s, sequence %d\n".formatted(summary.approvers(), summary.sequence()));
    text.append("Expires:   ").append(summary.expiry() == null ? "" : summary.expiry() + ", or ");
    text.append(
        "after %d other command(s) of these approvers\n".formatted(summary.sequenceCount()));
    if (getCommand().chainTimeLeadMillis() > 0) {
      text.append(
          "Tolerates: a region whose chain time is %d ms ahead\n"
              .formatted(getCommand().chainTimeLeadMillis()));
    }
    summary.operations().forEach(line -> text.append("Operation: ").append(line).append('\n'));
    summary.signers().forEach(key -> text.append("Signed by: ").append(key).append('\n'));
    return text.toString();
  }

  private SigningContext getSigningContext() {
    return new SigningContext(Ed25519.INSTANCE, networkId);
  }

  private String format() {
    return """
    # A proposed command. Read it with: kestrel proposal show FILE
    version = %s
    network_id = "%s"
    signed_command = "%s"
    """
            .formatted(
                addedClusterId == null ? VERSION : VERSION_WITH_CLUSTER_ID,
                networkId,
                HexFormat.of().formatHex(signedCommand.toBytes()))
        + (addedClusterId == null ? "" : "cluster_id = " + addedClusterId + "\n");
  }
}
