package io.kestrel.protocol.receipt;

import io.kestrel.protocol.VerificationException;
import io.kestrel.protocol.batch.ConfigurationProof;
import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.genesis.Recovery;
import io.kestrel.protocol.membership.Configuration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A receipt with what a third party needs to verify it offline.
 *
 * @param configurationProofs consecutive proofs of the receipt's cluster that lead to its epoch;
 *     none in a compact file, whose verifier has followed the membership
 * @param addition if that cluster is not in the genesis: the file that proves the entry which added
 *     it
 * @param endorsements replace {@code addition} if no older cluster is left to sign that entry. They
 *     lead from the genesis to the receipt's cluster.
 */
public record ReceiptFile(
    Hash networkId,
    Receipt receipt,
    List<ConfigurationProof> configurationProofs,
    @Nullable ReceiptFile addition,
    List<Endorsement> endorsements)
    implements Encodable {
  public static final int VERSION = 1;

  private static final int VERSION_WITH_ENDORSEMENTS = 2;

  /**
   * Bounds the recursion. Each level is a cluster that was added after the one of the next level.
   */
  private static final int MAX_ADDITION_COUNT = 256;

  /** The ASCII bytes {@code KRCP}. */
  private static final int MAGIC = 0x4b524350;

  public ReceiptFile {
    configurationProofs = List.copyOf(configurationProofs);
    endorsements = List.copyOf(endorsements);
  }

  public ReceiptFile(
      Hash networkId,
      Receipt receipt,
      List<ConfigurationProof> configurationProofs,
      @Nullable ReceiptFile addition) {
    this(networkId, receipt, configurationProofs, addition, List.of());
  }

  /** Creates the file of a receipt that a cluster of the genesis has signed. */
  public ReceiptFile(Hash networkId, Receipt receipt, List<ConfigurationProof> proofs) {
    this(networkId, receipt, proofs, null);
  }

  /** Reads {@code reader} to its end. */
  public static ReceiptFile decode(ByteReader reader) {
    return decodeNested(reader, 0);
  }

  private static ReceiptFile decodeNested(ByteReader reader, int depth) {
    if (depth > MAX_ADDITION_COUNT) {
      throw new DecodeException("file has more than " + MAX_ADDITION_COUNT + " additions");
    }
    int magic = reader.readInt();
    if (magic != MAGIC) {
      throw new DecodeException(
          "file starts with 0x%08x, expected 0x%08x: it is not a receipt".formatted(magic, MAGIC));
    }
    int version = reader.readVersion("receipt file", VERSION_WITH_ENDORSEMENTS);
    Hash networkId = Hash.decode(reader);
    Receipt receipt = Receipt.decode(reader);
    List<ConfigurationProof> proofs = decodeProofs(reader);
    if (version == VERSION_WITH_ENDORSEMENTS) {
      List<Endorsement> endorsements = reader.readList(MAX_ADDITION_COUNT, Endorsement::decode);
      if (endorsements.isEmpty()) {
        throw new DecodeException("endorsementCount=0, expected at least 1");
      }
      return new ReceiptFile(networkId, receipt, proofs, null, endorsements);
    }
    ReceiptFile addition = reader.getRemaining() == 0 ? null : decodeNested(reader, depth + 1);
    return new ReceiptFile(networkId, receipt, proofs, addition);
  }

  static List<ConfigurationProof> decodeProofs(ByteReader reader) {
    // The list grows as proofs decode, so the input's size bounds it.
    List<ConfigurationProof> proofs = new ArrayList<>();
    for (int count = reader.readNonNegativeInt("proofCount"); count > 0; count--) {
      proofs.add(ConfigurationProof.decode(reader));
    }
    return proofs;
  }

  /** Returns the file of another receipt of the same cluster and epoch. */
  public ReceiptFile withReceipt(Receipt otherReceipt) {
    return new ReceiptFile(networkId, otherReceipt, configurationProofs, addition, endorsements);
  }

  /**
   * Returns whether a recovery in {@code genesis} has voided an entry of this receipt, which need
   * not be authentic.
   *
   * @throws VerificationException if the receipt is of an unrelated network
   */
  public boolean isLost(Genesis genesis) {
    Recovery recovery = genesis.findRecoveryOf(networkId);
    if (recovery == null) {
      checkNetworkId(genesis.getNetworkId());
      return false;
    }
    return receipt.range().firstPosition()
        > recovery.prefix().size() - receipt.range().entries().size();
  }

  /**
   * Returns whether the receipt was signed after the last entry that a recovery has kept. Even if
   * its own entries are kept, it may then have answered a resend whose added ID is void, so that
   * submission must be repeated with all its IDs.
   */
  public boolean needsResubmission(Genesis genesis) {
    Recovery recovery = genesis.findRecoveryOf(networkId);
    return recovery != null && receipt.checkpoint().statement().size() > recovery.prefix().size();
  }

  /**
   * Returns whether the receipt's position is among a recovery's unproved entries, so that only the
   * new network can tell if it is kept.
   */
  public boolean needsConfirmation(Genesis genesis) {
    Recovery recovery = genesis.findRecoveryOf(networkId);
    return recovery != null
        && !isLost(genesis)
        && receipt.range().firstPosition()
            > recovery.provedSize() - receipt.range().entries().size()
        && !receipt.checkpoint().statement().getTreeHead().equals(recovery.prefix());
  }

  /**
   * Does the same as {@link #selectGenesis}, but also throws if the receipt {@link
   * #needsConfirmation}.
   */
  public Genesis selectGenesisOffline(Genesis genesis) {
    if (needsConfirmation(genesis)) {
      throw new VerificationException(
          "a recovery has kept an unproved entry at its position; verify it with a profile, or look"
              + " up its ID");
    }
    return selectGenesis(genesis);
  }

  /**
   * Returns the genesis of the network that issued this receipt: {@code genesis}, or one that it
   * continues.
   *
   * @throws VerificationException if the receipt is lost
   */
  public Genesis selectGenesis(Genesis genesis) {
    Recovery recovery = genesis.findRecoveryOf(networkId);
    if (recovery != null && isLost(genesis)) {
      throw new VerificationException(
          "it was lost in a recovery, which voided the entries from position=%d on; look up its ID, or submit it again"
              .formatted(recovery.prefix().size()));
    }
    return recovery == null ? genesis : recovery.previous();
  }

  /**
   * Checks the receipt with no trust in anything but {@code genesis}.
   *
   * @throws VerificationException if the file is of another network, or a proof is missing or
   *     invalid
   */
  public Issuer verify(SigningContext signing, Genesis genesis) {
    Genesis issuing = selectGenesisOffline(genesis);
    SigningContext context =
        issuing.getNetworkId().equals(genesis.getNetworkId())
            ? signing
            : new SigningContext(signing.scheme(), networkId);
    return verify(
        context,
        issuing,
        (first, epoch, proofs) -> ConfigurationProof.verifyChainSuffix(context, first, proofs));
  }

  /** Does the same for a file that may be compact. */
  public Issuer verify(SigningContext signing, Genesis genesis, ConfigurationResolver resolver) {
    Genesis issuing = selectGenesis(genesis);
    if (!issuing.getNetworkId().equals(genesis.getNetworkId())) {
      throw new VerificationException(
          "the receipt is from before a recovery: verify it against the result of selectGenesis");
    }
    checkNetworkId(signing.networkId());
    Checkpoint checkpoint = receipt.checkpoint().statement();
    Issuer first =
        !endorsements.isEmpty()
            ? Endorsement.verifyChain(signing, genesis, endorsements, resolver)
            : Issuer.verifyFirstConfiguration(
                genesis,
                checkpoint.clusterId(),
                addition,
                file -> file.verify(signing, genesis, resolver));
    Configuration configuration =
        resolver.resolveConfiguration(
            first.configuration(), checkpoint.epoch(), configurationProofs);
    receipt.verify(signing, configuration);
    return new Issuer(first.regionName(), configuration, first.addedBy());
  }

  /**
   * Follows the proofs from {@code trustedConfiguration}, and checks the receipt.
   *
   * @param trustedConfiguration of the receipt's cluster: its first, or a later verified one
   * @return the configuration that signed the receipt
   * @throws VerificationException if the file is of another network, or a proof is missing or
   *     invalid
   */
  public Configuration verify(SigningContext signing, Configuration trustedConfiguration) {
    checkNetworkId(signing.networkId());
    Configuration configuration =
        ConfigurationProof.verifyChainSuffix(signing, trustedConfiguration, configurationProofs);
    receipt.verify(signing, configuration);
    return configuration;
  }

  private void checkNetworkId(Hash expectedNetworkId) {
    if (!networkId.equals(expectedNetworkId)) {
      throw new VerificationException(
          "receipt has networkId=%s, expected %s: use the genesis file of its network"
              .formatted(networkId, expectedNetworkId));
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeInt(MAGIC)
        .writeByte(endorsements.isEmpty() ? VERSION : VERSION_WITH_ENDORSEMENTS)
        .write(networkId)
        .write(receipt);
    writer.writeInt(configurationProofs.size());
    configurationProofs.forEach(writer::write);
    if (!endorsements.isEmpty()) {
      writer.writeList(endorsements);
    } else if (addition != null) {
      writer.write(addition);
    }
  }
}
