package io.kestrel.protocol.evidence;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.membership.Voter;
import io.kestrel.protocol.receipt.Issuer;
import io.kestrel.protocol.receipt.ReceiptFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Equivocation} in a form that a third party can check offline.
 *
 * @param configurationProofs the changes of the cluster's configuration up to that of the votes
 * @param addition if the cluster is not in the genesis: the file that proves the entry which added
 *     it
 */
public record EquivocationProof(
    Equivocation equivocation,
    List<ConfigurationProof> configurationProofs,
    @Nullable ReceiptFile addition)
    implements Encodable {
  public static final int VERSION = 1;
  public static final int MAX_CONFIGURATION_PROOF_COUNT = 4_000_000;

  /** The voter that signed both votes, and its region at that time. */
  public record Equivocator(Voter voter, Issuer issuer) {}

  public EquivocationProof {
    configurationProofs = List.copyOf(configurationProofs);
  }

  /** Reads {@code reader} to its end. */
  public static EquivocationProof decode(ByteReader reader) {
    reader.expectVersion("equivocation proof", VERSION);
    return new EquivocationProof(
        Equivocation.decode(reader),
        reader.readList(MAX_CONFIGURATION_PROOF_COUNT, ConfigurationProof::decode),
        reader.getRemaining() == 0 ? null : ReceiptFile.decode(reader));
  }

  /**
   * Checks the proof with no trust in anything but {@code genesis}.
   *
   * @throws VerificationException if it does not hold
   */
  public Equivocator verify(SigningContext signing, Genesis genesis) {
    Issuer issuer =
        Issuer.verify(signing, genesis, equivocation.getClusterId(), addition, configurationProofs);
    return new Equivocator(equivocation.verify(signing, issuer.configuration()), issuer);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(VERSION).write(equivocation).writeList(configurationProofs);
    if (addition != null) {
      writer.write(addition);
    }
  }
}
