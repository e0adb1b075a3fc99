package io.kestrel.testkit.byzantine;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the memory of a replica's state machines, or of an answer of the SDK, by following
 * their fields.
 */
public final class RetainedSize {
  private static final int OBJECT_BYTES = 32;

  /** Storage and the simulator are left out: they hold the ledger and the other replicas. */
  private static final List<String> PACKAGES =
      List.of(
          "io.kestrel.core.",
          "io.kestrel.consensus.",
          "io.kestrel.protocol.",
          "io.kestrel.client.");

  private RetainedSize() {}

  public static long estimateBytes(Object root) throws IllegalAccessException {
    return estimateBytes(root, _ -> false);
  }

  static long estimateBytes(Object root, Predicate<Class<?>> isExcluded)
      throws IllegalAccessException {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> unvisited = new ArrayDeque<>(List.of(root));
    long sizeBytes = 0;
    while (!unvisited.isEmpty()) {
      Object object = unvisited.pop();
      if (!isExcluded.test(object.getClass()) && visited.add(object)) {
        List<@Nullable Object> references = listReferences(object);
        sizeBytes +=
            OBJECT_BYTES
                + (long) references.size() * Integer.BYTES
                + (object instanceof byte[] bytes ? bytes.length : 0);
        references.stream().filter(Objects::nonNull).forEach(unvisited::push);
      }
    }
    return sizeBytes;
  }

  private static List<@Nullable Object> listReferences(Object object)
      throws IllegalAccessException {
    List<@Nullable Object> references = new ArrayList<>();
    switch (object) {
      case Object[] array -> references.addAll(Arrays.asList(array));
      case Collection<?> collection -> references.addAll(collection);
      case Map<?, ?> map -> {
        references.addAll(map.keySet());
        references.addAll(map.values());
      }
      default -> {
        for (Class<?> type = object.getClass();
            PACKAGES.stream().anyMatch(type.getName()::startsWith);
            type = type.getSuperclass()) {
          for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
              field.setAccessible(true);
              references.add(field.get(object));
            }
          }
        }
      }
    }
    return references;
  }
}
