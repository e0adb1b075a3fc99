package io.kestrel.server.monitoring;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** The JSON conventions of all output: snake_case keys, and hashes and keys in hexadecimal. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .addModule(
              new SimpleModule()
                  .addSerializer(Hash.class, ToStringSerializer.instance)
                  .addSerializer(PublicKey.class, ToStringSerializer.instance)
                  .addSerializer(Path.class, ToStringSerializer.instance))
          .build();

  private Json() {}

  /**
   * Parses untrusted {@code text}. Invalid JSON gives a null node, in which every path is missing.
   */
  public static JsonNode parseLeniently(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (JacksonException _) {
      return MAPPER.nullNode();
    }
  }

  /** Returns the fields of the record {@code value}. */
  public static ObjectNode createTree(Object value) {
    return MAPPER.valueToTree(value);
  }

  /** Returns {@code value}, which is built of records, collections and scalars, on one line. */
  public static String format(Object value) {
    return MAPPER.writeValueAsString(value);
  }
}
