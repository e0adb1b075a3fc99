package io.kestrel.paymentfiles.iso20022;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.validation.Schema;
import org.jspecify.annotations.Nullable;

/** One supported version of a {@link MessageKind}. */
public record MessageType(MessageKind kind, int version) {
  static final String NAMESPACE_PREFIX = "urn:iso:std:iso:20022:tech:xsd:";
  private static final String MODEL_PACKAGE = "com.prowidesoftware.swift.model.mx.dic.";
  private static final Map<String, MessageType> TYPES_BY_NAMESPACE =
      listTypes().stream().collect(Collectors.toMap(MessageType::getNamespace, type -> type));
  private static final Map<MessageType, Schema> SCHEMAS = new ConcurrentHashMap<>();

  static List<MessageType> listTypes() {
    return Stream.of(MessageKind.values())
        .flatMap(
            kind ->
                IntStream.rangeClosed(kind.minVersion, kind.maxVersion)
                    .mapToObj(version -> new MessageType(kind, version)))
        .toList();
  }

  static @Nullable MessageType findByNamespace(String namespace) {
    return TYPES_BY_NAMESPACE.get(namespace);
  }

  static String describeTypes() {
    return Stream.of(MessageKind.values())
        .map(
            kind ->
                "%s.001.%02d to %02d".formatted(kind.baseName, kind.minVersion, kind.maxVersion))
        .collect(Collectors.joining(", "));
  }

  /** Returns a name such as pacs.008.001.08. */
  public String getName() {
    return kind.baseName + ".001." + formatVersion();
  }

  String getNamespace() {
    return NAMESPACE_PREFIX + getName();
  }

  Schema getSchema() {
    return SCHEMAS.computeIfAbsent(this, _ -> MessageSchema.compileText(generateSchemaText()));
  }

  String generateSchemaText() {
    try {
      return MessageSchema.generateText(
          getNamespace(),
          kind.messageElement,
          Class.forName(MODEL_PACKAGE + kind.modelName + "V" + formatVersion()));
    } catch (ClassNotFoundException exception) {
      throw new IllegalStateException("Prowide has no model of " + getName(), exception);
    }
  }

  private String formatVersion() {
    return (version < 10 ? "0" : "") + version;
  }
}
