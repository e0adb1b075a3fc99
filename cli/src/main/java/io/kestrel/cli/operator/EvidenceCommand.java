package io.kestrel.cli.operator;

import io.kestrel.client.ReplicaReport;
import io.kestrel.command.CommandFailure;
import io.kestrel.command.GenesisOption;
import io.kestrel.command.OutputOptions;
import io.kestrel.command.ProofFiles;
import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.Vote;
import io.kestrel.protocol.crypto.Ed25519;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.evidence.Accusation;
import io.kestrel.protocol.evidence.EquivocationProof;
import io.kestrel.protocol.evidence.EquivocationProof.Equivocator;
import io.kestrel.protocol.evidence.Phase;
import io.kestrel.protocol.evidence.SignedVote;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Member;
import io.kestrel.support.GenesisFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code kestrel evidence}. */
@Command(name = "evidence", description = "Export and verify proof that a replica equivocated.")
public final class EvidenceCommand {
  /** What a verified proof shows. */
  private record Finding(
      String file,
      String region,
      List<String> additionSigners,
      String member,
      PublicKey identityKey,
      Phase phase,
      long epoch,
      long height,
      long view) {
    String formatLine() {
      return "%s: %s of %s (identity key %s) signed two %s votes at epoch=%d height=%d view=%d"
              .formatted(
                  file,
                  member,
                  region,
                  identityKey,
                  phase.name().toLowerCase(Locale.ROOT),
                  epoch,
                  height,
                  view)
          + ProofFiles.formatAdditionSigners(additionSigners);
    }
  }

  @Command(
      name = "export",
      description = {
        "Write one verified proof for each member that a voter of the region holds evidence"
            + " against.",
        "A claim that does not verify is reported and skipped.",
        "The exit code is 1 if a voter did not answer, or a claim could not be checked."
      },
      footer =
          "%nExample:%n  kestrel evidence export --output-directory evidence --profile"
              + " operator.toml")
  void exportEvidence(
      @Option(
              names = "--output-directory",
              required = true,
              paramLabel = "DIRECTORY",
              description =
                  "Where to write MEMBER-EPOCH.evidence; with the prefix REGION. if another proof"
                      + " has that name.")
          Path outputDirectory,
      @Mixin OperatorOptions options)
      throws IOException {
    Genesis genesis = GenesisFile.read(options.readProfile().genesisFile());
    Files.createDirectories(outputDirectory);
    Map<PublicKey, Finding> findings = new LinkedHashMap<>();
    Map<PublicKey, String> uncheckedNames = new LinkedHashMap<>();
    try (OperatorSession session = options.openSession()) {
      for (ReplicaReport report : options.timeout.await(session.getOperator().getStatus())) {
        if (report.status() == null) {
          uncheckedNames.put(report.member().identityKey(), report.member().name());
          options.output.printProgress(
              "%s did not answer: %s".formatted(report.member().name(), report.problem()));
        }
        try {
          for (Accusation accusation : report.listAccusations()) {
            if (!findings.containsKey(accusation.member().identityKey())) {
              EquivocationProof proof =
                  options.timeout.await(
                      session.getOperator().exportEvidence(accusation.equivocation()));
              Finding finding = writeProof(genesis, proof, outputDirectory);
              findings.put(finding.identityKey, finding);
            }
          }
        } catch (CommandFailure | VerificationException exception) {
          if (exception instanceof CommandFailure) {
            uncheckedNames.put(report.member().identityKey(), report.member().name());
          }
          options.output.printProgress(
              "Skipped the remaining claims of %s: %s"
                  .formatted(report.member().name(), exception.getMessage()));
        }
      }
    }
    String lines =
        findings.values().stream().map(Finding::formatLine).collect(Collectors.joining("\n"));
    options.output.print(
        findings.values(), findings.isEmpty() ? "No evidence was exported." : lines);
    // Operators cut off a voter that has equivocated, and it would withhold evidence anyway.
    uncheckedNames.keySet().removeAll(findings.keySet());
    if (!uncheckedNames.isEmpty()) {
      throw new CommandFailure(
          "voters=%s may hold evidence that was not exported; repeat the command before you wipe them"
              .formatted(uncheckedNames.values()));
    }
  }

  @Command(
      name = "verify",
      description = "Verify an evidence file against the genesis, with no network access.",
      footer = "%nExample:%n  kestrel evidence verify lagos-2-0.evidence --genesis genesis.toml")
  void verifyEvidence(
      @Parameters(paramLabel = "FILE", description = "A file that 'kestrel evidence export' wrote.")
          Path file,
      @Mixin GenesisOption genesisOption,
      @Mixin OutputOptions output)
      throws IOException {
    Genesis genesis = genesisOption.readGenesis();
    Finding finding =
        ProofFiles.verifyFile(
            file,
            "valid evidence",
            EquivocationProof::decode,
            proof -> createFinding(proof, verifyProof(genesis, proof), file));
    output.print(finding, "Valid. " + finding.formatLine());
  }

  /** Names the file by the verified member, since the name in an accusation is only a claim. */
  private static Finding writeProof(Genesis genesis, EquivocationProof proof, Path outputDirectory)
      throws IOException {
    Equivocator equivocator = verifyProof(genesis, proof);
    Path file =
        outputDirectory.resolve(
            "%s-%d.evidence"
                .formatted(equivocator.voter().member().name(), proof.equivocation().getEpoch()));
    if (Files.exists(file) && !Arrays.equals(Files.readAllBytes(file), proof.toBytes())) {
      // Another region may have a member of the same name.
      file = file.resolveSibling(equivocator.issuer().regionName() + "." + file.getFileName());
    }
    Files.write(file, proof.toBytes());
    return createFinding(proof, equivocator, file);
  }

  private static Equivocator verifyProof(Genesis genesis, EquivocationProof proof) {
    return proof.verify(new SigningContext(Ed25519.INSTANCE, genesis.getNetworkId()), genesis);
  }

  private static Finding createFinding(
      EquivocationProof proof, Equivocator equivocator, Path file) {
    Member member = equivocator.voter().member();
    SignedVote signed = proof.equivocation().first();
    Vote vote = signed.vote();
    return new Finding(
        file.toString(),
        equivocator.issuer().regionName(),
        equivocator.issuer().listAdditionSigners(),
        member.name(),
        member.identityKey(),
        signed.phase(),
        vote.epoch(),
        vote.height(),
        vote.view());
  }
}
