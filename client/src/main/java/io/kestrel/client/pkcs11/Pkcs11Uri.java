package io.kestrel.client.pkcs11;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An RFC 7512 URI that names one key, such as {@code
 * pkcs11:token=bank;object=payments?module-path=/usr/lib/softhsm/libsofthsm2.so}.
 */
public final class Pkcs11Uri {
  private static final String SCHEME = "pkcs11:";
  private static final List<String> PATH_ATTRIBUTES =
      List.of("token", "manufacturer", "model", "serial", "slot-id", "object", "id", "type");
  private static final List<String> QUERY_ATTRIBUTES = List.of("module-path", "pin-source");

  private final String path;
  private final Map<String, byte[]> attributes = new HashMap<>();
  private final @Nullable Path pinFile;

  private Pkcs11Uri(String path, String query, Path baseDirectory) {
    this.path = path;
    parseAttributes(path, ";", PATH_ATTRIBUTES);
    parseAttributes(query, "&", QUERY_ATTRIBUTES);
    if (!attributes.containsKey("module-path")) {
      throw createError("lacks module-path; append ?module-path= and the vendor's library");
    }
    if (!attributes.containsKey("object") && !attributes.containsKey("id")) {
      throw createError("names no key, expected object=LABEL or id=BYTES");
    }
    if (!matchesAttribute("type", "private")) {
      throw createError("has another type than the expected type=private");
    }
    String pinSource = findText("pin-source");
    pinFile =
        pinSource == null ? null : baseDirectory.resolve(pinSource.replaceFirst("^file:", ""));
  }

  /** Returns whether {@code text} starts with {@code pkcs11:}. */
  public static boolean hasScheme(String text) {
    return text.regionMatches(true, 0, SCHEME, 0, SCHEME.length());
  }

  /**
   * Parses a URI.
   *
   * @throws IllegalArgumentException with a message that quotes no value, which could be a PIN
   */
  public static Pkcs11Uri parse(String text) {
    return parse(text, Path.of(""));
  }

  /** Does the same, and resolves a relative {@code pin-source} against {@code baseDirectory}. */
  public static Pkcs11Uri parse(String text, Path baseDirectory) {
    if (!hasScheme(text)) {
      throw createError("does not start with " + SCHEME);
    }
    if (text.contains("pin-value")) {
      throw createError(
          "has pin-value, which exposes the PIN; use pin-source=FILE, with file mode 0600");
    }
    String[] components = text.substring(SCHEME.length()).split("\\?", 2);
    return new Pkcs11Uri(components[0], components.length == 2 ? components[1] : "", baseDirectory);
  }

  private void parseAttributes(String component, String separator, List<String> expectedNames) {
    if (component.isEmpty()) {
      return;
    }
    for (String attribute : component.split(separator, -1)) {
      String[] nameAndValue = attribute.split("=", 2);
      if (nameAndValue.length != 2 || !expectedNames.contains(nameAndValue[0])) {
        throw createError(
            "has an unsupported attribute, expected NAME=VALUE separated by '%s', with NAME in %s"
                .formatted(separator, expectedNames));
      }
      String name = nameAndValue[0];
      if (attributes.put(name, decodeValue(name, nameAndValue[1])) != null) {
        throw createError("repeats the attribute " + name);
      }
    }
  }

  /** An {@code id} is binary, so this decodes to bytes. A plus sign is literal in RFC 7512. */
  private static byte[] decodeValue(String name, String value) {
    String octets = new String(value.replace("+", "%2B").getBytes(UTF_8), ISO_8859_1);
    try {
      return URLDecoder.decode(octets, ISO_8859_1).getBytes(ISO_8859_1);
    } catch (IllegalArgumentException exception) {
      throw createError("has invalid percent-encoding in " + name);
    }
  }

  private static IllegalArgumentException createError(String detail) {
    return new IllegalArgumentException("the PKCS#11 URI " + detail);
  }

  /** Returns the file that {@code pin-source} names, or null without that attribute. */
  public @Nullable Path findPinFile() {
    return pinFile;
  }

  String getModulePath() {
    return requireNonNull(findText("module-path"));
  }

  @Nullable String findLabel() {
    return findText("object");
  }

  byte @Nullable [] findId() {
    return attributes.get("id");
  }

  /** An absent attribute matches every value. */
  boolean matchesAttribute(String name, String actualValue) {
    String expectedValue = findText(name);
    return expectedValue == null || expectedValue.equals(actualValue.stripTrailing());
  }

  private @Nullable String findText(String name) {
    byte[] value = attributes.get(name);
    return value == null ? null : new String(value, UTF_8);
  }

  /** Returns the URI without its query. */
  @Override
  public String toString() {
    return SCHEME + path;
  }
}
