package io.kestrel.testkit.report;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A table whose rows give a figure at half, 90% and the last of some machines or processes. */
final class SpreadTable {
  private final List<List<String>> rows = new ArrayList<>();

  SpreadTable(String title) {
    rows.add(List.of(title, "half", "90%", "last", "the last is"));
  }

  /** Adds a row for those of {@code items} that have the figure, unless none has. */
  <T> void addRow(
      String label,
      Collection<T> items,
      Function<T, String> name,
      Function<T, @Nullable Double> figure) {
    List<Sample> samples = new ArrayList<>();
    for (T item : items) {
      Double value = figure.apply(item);
      if (value != null) {
        samples.add(new Sample(name.apply(item), value));
      }
    }
    if (samples.isEmpty()) {
      return;
    }
    samples.sort(Comparator.comparingDouble(Sample::value));
    rows.add(
        List.of(
            label,
            formatFigure(samples.get(Math.ceilDiv(samples.size(), 2) - 1).value),
            formatFigure(samples.get(Math.ceilDiv(samples.size() * 9, 10) - 1).value),
            formatFigure(samples.getLast().value),
            samples.getLast().name));
  }

  /** Returns the header and the rows. */
  List<List<String>> getRows() {
    return rows;
  }

  /** Keeps two or three significant digits. */
  static String formatFigure(@Nullable Double value) {
    if (value == null || value.isInfinite()) {
      return value == null ? "" : "infinite";
    }
    return String.format(Locale.ROOT, value >= 10 ? "%,.0f" : value >= 2 ? "%.1f" : "%.2f", value);
  }

  private record Sample(String name, double value) {}
}
