package io.kestrel.server.export;

import io.kestrel.protocol.command.Command;
import io.kestrel.protocol.command.Operation;
import io.kestrel.protocol.command.Scope;
import io.kestrel.protocol.command.SignedCommand;
import io.kestrel.support.Json;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Formats who signed a command, and its operations as {@code name(field=value ...)}. */
public final class CommandCells {
  static final String HEADER = ",scope,command_hash,expiry_ms,signers,operations";
  static final String EMPTY_CELLS = ",,,,,";

  private static final Pattern UNSAFE_CHARACTER = Pattern.compile("[^ -~]|[,\"]");

  private CommandCells() {}

  /** Returns the cells of {@link #HEADER}, each after a comma. */
  static String formatCells(SignedCommand signed, IntFunction<String> regionNames) {
    Command command = signed.command();
    String scope =
        switch (command.scope()) {
          case Scope.NetworkScope _ -> "network";
          case Scope.RegionScope region -> "region " + regionNames.apply(region.clusterId());
          case Scope.AnyOperatorScope any -> "operator of " + regionNames.apply(any.clusterId());
          case Scope.ReplicaScope replica -> "replica of " + regionNames.apply(replica.clusterId());
        };
    return ",%s,%s,%s,%s,%s"
        .formatted(
            scope,
            command.computeHash(),
            command.expiryMillis() == Command.NO_EXPIRY ? "" : command.expiryMillis(),
            signed.signatures().stream()
                .map(signature -> signature.key().toString())
                .collect(Collectors.joining(" ")),
            command.operations().stream()
                .map(CommandCells::formatOperation)
                .collect(Collectors.joining(" ")));
  }

  static String getOperationName(Operation operation) {
    return operation.getType().name().toLowerCase(Locale.ROOT);
  }

  public static String formatOperation(Operation operation) {
    return getOperationName(operation) + formatValue(Json.createTree(operation).without("type"));
  }

  private static String formatValue(JsonNode value) {
    if (value.isObject()) {
      return value
          .propertyStream()
          .filter(field -> !field.getKey().equals("signature") && !field.getValue().isNull())
          .map(field -> field.getKey() + "=" + formatValue(field.getValue()))
          .collect(Collectors.joining(" ", "(", ")"));
    }
    return value.isArray()
        ? value
            .valueStream()
            .map(CommandCells::formatValue)
            .collect(Collectors.joining(" ", "[", "]"))
        : escapeText(value.asString());
  }

  /** An operator or a lying voter chooses the text of an archive's location or version. */
  private static String escapeText(String text) {
    return UNSAFE_CHARACTER
        .matcher(text)
        .replaceAll(match -> URLEncoder.encode(match.group(), StandardCharsets.UTF_8));
  }
}
