package io.kestrel.support;

import io.kestrel.protocol.crypto.Hash;
import io.kestrel.protocol.crypto.PublicKey;
import io.kestrel.protocol.directory.AgentId;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** The JSON conventions of all output: snake_case keys, and hashes and keys in hexadecimal. */
public final class Json {
  /** Far below the limit of {@link #format}, so that any output can embed a parsed tree. */
  private static final int MAX_UNTRUSTED_DEPTH = 32;

  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(MAX_UNTRUSTED_DEPTH).build())
                  .build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .addModule(
              new SimpleModule()
                  .addSerializer(AgentId.class, ToStringSerializer.instance)
                  .addSerializer(Hash.class, ToStringSerializer.instance)
                  .addSerializer(PublicKey.class, ToStringSerializer.instance)
                  .addSerializer(Path.class, ToStringSerializer.instance))
          .build();

  private Json() {}

  /**
   * Parses untrusted {@code text}. Invalid or deeply nested JSON gives a null node, in which every
   * path is missing.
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

  /** Reads what {@link #format} wrote, or throws {@link JacksonException}. */
  public static <T> T parse(String text, Class<T> type) {
    return MAPPER.readValue(text, type);
  }
}
