package io.kestrel.protocol.genesis;

import io.kestrel.protocol.membership.HostPort;
import io.kestrel.protocol.membership.Member;
import java.util.List;
import java.util.regex.Pattern;

/** Validates the names and addresses that the genesis and commands bring into the ledger. */
public final class Names {
  public static final int MAX_NAME_BYTES = Member.MAX_NAME_BYTES;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  private Names() {}

  /**
   * Throws {@link IllegalArgumentException} unless {@code name} needs no escaping in a file name, a
   * log line, a metric label or a CSV cell.
   */
  public static void validateName(String parameter, String name) {
    if (name.length() > MAX_NAME_BYTES || !NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "%s=\"%s\", expected 1 to %d of A-Z a-z 0-9 . _ - starting with a letter or digit"
              .formatted(parameter, maskUnprintable(name), MAX_NAME_BYTES));
    }
  }

  /** Throws {@link IllegalArgumentException} unless the name and both addresses are well formed. */
  public static void validateMember(Member member) {
    validateName("member name", member.name());
    validateAddress("peer address of " + member.name(), member.peerAddress());
    validateAddress("API address of " + member.name(), member.apiAddress());
  }

  /**
   * Throws {@link IllegalArgumentException} if nobody can connect to an address of a well-formed
   * member. It applies to new members only: an existing history may have such an address.
   */
  public static void validateNewAddresses(Member member) {
    for (String address : List.of(member.peerAddress(), member.apiAddress())) {
      String defect = HostPort.parse(address).findConnectionDefect();
      if (defect != null) {
        throw new IllegalArgumentException(
            "member %s has address=%s: %s".formatted(member.name(), address, defect));
      }
    }
    if (member.peerAddress().equals(member.apiAddress())) {
      throw new IllegalArgumentException(
          "member %s has address=%s for both peers and clients, expected two addresses"
              .formatted(member.name(), member.apiAddress()));
    }
  }

  private static void validateAddress(String parameter, String address) {
    try {
      HostPort.parse(address);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "%s=\"%s\", expected %s"
              .formatted(parameter, maskUnprintable(address), HostPort.EXPECTED_FORM),
          exception);
    }
  }

  private static String maskUnprintable(String text) {
    return text.replaceAll("\\P{Print}", "?");
  }
}
