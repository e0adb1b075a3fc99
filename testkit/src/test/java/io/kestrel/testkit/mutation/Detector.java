package io.kestrel.testkit.mutation;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One invocation of a test method that needs no JUnit lifecycle.
 *
 * @param className fully qualified, or relative to {@code io.kestrel.testkit}
 * @param arguments numbers, and enum constants by name
 */
record Detector(String className, String methodName, List<Object> arguments) {
  static Detector create(String className, String methodName, Object... arguments) {
    return new Detector(className, methodName, List.of(arguments));
  }

  /** Runs the test with the classes of {@code loader}, and returns its failure or null. */
  @Nullable Throwable findFailure(ClassLoader loader) throws ReflectiveOperationException {
    Class<?> testClass =
        loader.loadClass(
            className.startsWith("io.kestrel.") ? className : "io.kestrel.testkit." + className);
    Constructor<?> constructor = testClass.getDeclaredConstructor();
    Method method =
        Stream.of(testClass.getDeclaredMethods())
            .filter(candidate -> candidate.getName().equals(methodName))
            .findFirst()
            .orElseThrow(() -> new NoSuchMethodException(className + "." + methodName));
    Object[] values = arguments.toArray();
    for (int index = 0; index < values.length; index++) {
      if (values[index] instanceof String constantName) {
        Field constant = method.getParameterTypes()[index].getField(constantName);
        constant.setAccessible(true);
        values[index] = constant.get(null);
      }
    }
    constructor.setAccessible(true);
    method.setAccessible(true);
    try {
      method.invoke(constructor.newInstance(), values);
      return null;
    } catch (InvocationTargetException exception) {
      return exception.getCause();
    }
  }
}
