package io.kestrel.client;

import io.kestrel.protocol.codec.ByteReader;
import io.kestrel.protocol.codec.ByteWriter;
import io.kestrel.protocol.codec.DecodeException;
import io.kestrel.protocol.codec.Encodable;
import io.kestrel.protocol.crypto.Domain;
import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.crypto.Signature;
import io.kestrel.protocol.crypto.SigningContext;
import io.kestrel.protocol.genesis.Genesis;
import io.kestrel.protocol.transfer.Group;
import io.kestrel.protocol.transfer.Transfer;
import java.util.List;
import java.util.UUID;

/**
 * A group with the signatures that have been collected for it. Banks pass {@link #toBytes} to each
 * other; the CLI and the gateway use the same bytes. Immutable.
 *
 * @param submitterBankId the only bank that can submit the group
 * @param id one of the submitter's transfer IDs
 */
public record GroupProposal(Hash networkId, int submitterBankId, UUID id, Group group)
    implements Encodable {
  /** The ASCII bytes {@code KGRP}. */
  private static final int MAGIC = 0x4b475250;

  private static final int VERSION = 1;

  /**
   * Decodes a proposal, or several concatenated copies of one, whose signatures it merges.
   *
   * @throws IllegalArgumentException if {@code bytes} are anything else
   */
  public static GroupProposal fromBytes(byte[] bytes) {
    try {
      ByteReader reader = new ByteReader(bytes, 0, bytes.length);
      GroupProposal proposal = decode(reader);
      while (reader.getRemaining() > 0) {
        proposal = proposal.mergeSignatures(decode(reader));
      }
      return proposal;
    } catch (DecodeException exception) {
      throw new IllegalArgumentException(
          "invalid group file: " + exception.getMessage(), exception);
    }
  }

  private static GroupProposal decode(ByteReader reader) {
    int magic = reader.readInt();
    if (magic != MAGIC) {
      throw new DecodeException("it starts with 0x%08x, expected 0x%08x".formatted(magic, MAGIC));
    }
    reader.expectVersion("group file", VERSION);
    Hash networkId = Hash.decode(reader);
    int submitterBankId = reader.readNonNegativeInt("submitterBankId");
    Transfer transfer = Transfer.decode(reader);
    if (transfer.action() instanceof Group group) {
      return new GroupProposal(networkId, submitterBankId, transfer.id(), group);
    }
    throw new DecodeException("kind=" + transfer.getKind().getName() + ", expected group");
  }

  /** Returns the hash that each bank signs. It covers the submitter, ID, expiry and legs. */
  public Hash computeTermsHash() {
    return group.createSignedMessage(submitterBankId, id);
  }

  /**
   * Returns this proposal with the signature of {@code bankId}, without a connection. The submitter
   * needs none, and gets the proposal as it is.
   *
   * @throws IllegalArgumentException as {@link #verifySignatures} does
   */
  public GroupProposal addSignature(SigningContext signing, int bankId, Signer signer) {
    verifySignatures(signing);

    Signature signature = signer.sign(signing.getSignedBytes(Domain.GROUP, computeTermsHash()));
    return withSignature(bankId, signer.getPublicKey(), signature);
  }

  /**
   * Returns whether this proposal is of a network whose ledger that of {@code genesis} continues.
   */
  boolean isFromBeforeRecovery(Genesis genesis) {
    return genesis.findRecoveryOf(networkId) != null;
  }

  /**
   * Returns the proposal that banks sign in the network of {@code genesis}. One from before a
   * recovery keeps its ID and terms, and loses its signatures, which no longer count.
   */
  public GroupProposal renewAfterRecovery(Genesis genesis) {
    return isFromBeforeRecovery(genesis)
        ? new GroupProposal(
            genesis.getNetworkId(),
            submitterBankId,
            id,
            new Group(group.expiryMillis(), group.legs(), List.of()))
        : this;
  }

  GroupProposal withSignature(int bankId, PublicKey key, Signature signature) {
    if (bankId == submitterBankId) {
      return this;
    }
    Group.CoSignature added = new Group.CoSignature(bankId, key, signature);
    return new GroupProposal(networkId, submitterBankId, id, group.withCoSignature(added));
  }

  /**
   * Returns this proposal with the signatures of {@code copy} too.
   *
   * @throws IllegalArgumentException if {@code copy} has other terms
   * @throws ConflictingSignaturesException if it has a bank's signature under another key
   */
  public GroupProposal mergeSignatures(GroupProposal copy) {
    if (!copy.networkId.equals(networkId) || !copy.computeTermsHash().equals(computeTermsHash())) {
      throw new IllegalArgumentException(
          "a copy has id=%s termsHash=%s, expected id=%s termsHash=%s of the same network"
              .formatted(copy.id, copy.computeTermsHash(), id, computeTermsHash()));
    }
    Group merged = group;
    for (Group.CoSignature coSignature : copy.group.coSignatures()) {
      group.coSignatures().forEach(known -> requireSameSignature(known, coSignature));
      merged = merged.withCoSignature(coSignature);
    }
    return new GroupProposal(networkId, submitterBankId, id, merged);
  }

  private void requireSameSignature(Group.CoSignature known, Group.CoSignature other) {
    if (known.bankId() == other.bankId() && !known.key().equals(other.key())) {
      throw new ConflictingSignaturesException(
          "the copies have signatures of bankId=%d under two keys, %s and %s; have that bank sign each copy again with its current key"
              .formatted(known.bankId(), known.key(), other.key()),
          this);
    }
  }

  /**
   * Checks each signature under the key that it carries. Only the ledger checks whose key that is.
   *
   * @throws IllegalArgumentException if one is invalid, or the proposal is for another network
   */
  public void verifySignatures(SigningContext signing) {
    requireNetwork(signing.networkId());
    if (!group.hasValidSignatures(signing, submitterBankId, id)) {
      throw new IllegalArgumentException(
          "a signature of group id="
              + id
              + " is not for these terms; have the banks sign it again");
    }
  }

  void requireNetwork(Hash expectedNetworkId) {
    if (!networkId.equals(expectedNetworkId)) {
      throw new IllegalArgumentException(
          "the group has networkId=%s, expected %s".formatted(networkId, expectedNetworkId));
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeInt(MAGIC).writeByte(VERSION).write(networkId).writeInt(submitterBankId);
    writer.write(Transfer.createGroup(id, group));
  }
}
