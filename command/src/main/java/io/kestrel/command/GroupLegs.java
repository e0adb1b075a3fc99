package io.kestrel.command;

import io.kestrel.protocol.transfer.Group;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Parses the legs of a group from JSON. Errors are IllegalArgumentExceptions. */
public final class GroupLegs {
  private static final List<String> KEYS =
      List.of("payer_account", "payee_account", "amount", "currency", "reference");

  private GroupLegs() {}

  public static List<Group.Leg> parseLegs(JsonNode array) {
    if (!array.isArray() || array.isEmpty() || array.size() > Group.MAX_LEG_COUNT) {
      throw new IllegalArgumentException(
          "legs has %d elements, expected an array of 1 to %d"
              .formatted(array.isArray() ? array.size() : 0, Group.MAX_LEG_COUNT));
    }
    List<Group.Leg> legs = new ArrayList<>();
    for (JsonNode object : array) {
      try {
        legs.add(parseLeg(object));
      } catch (IllegalArgumentException exception) {
        throw new IllegalArgumentException(
            "legs[" + legs.size() + "]: " + exception.getMessage(), exception);
      }
    }
    return legs;
  }

  private static Group.Leg parseLeg(JsonNode object) {
    JsonFields.requireKeysAmong(object, KEYS);
    String currency = JsonFields.getCurrency(object);
    return new Group.Leg(
        JsonFields.getAccount(object, "payer_account"),
        JsonFields.getAccount(object, "payee_account"),
        JsonFields.getAmount(object, currency),
        currency,
        JsonFields.getReference(object));
  }
}
