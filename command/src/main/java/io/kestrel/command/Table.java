package io.kestrel.command;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** A text table with left-aligned columns. */
public final class Table {
  private static final int COLUMN_GAP = 2;
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  public Table(String... headers) {
    columnWidths = new int[headers.length];
    addRow((Object[]) headers);
  }

  /** Adds a row. Cells can hold remote input, so control characters are replaced. */
  public void addRow(Object... cells) {
    List<String> row =
        Arrays.stream(cells)
            .map(cell -> CONTROL_CHARACTER.matcher(cell.toString()).replaceAll("?"))
            .toList();
    for (int column = 0; column < row.size(); column++) {
      columnWidths[column] = Math.max(columnWidths[column], row.get(column).length());
    }
    rows.add(row);
  }

  public boolean hasRows() {
    return rows.size() > 1;
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        String cell = row.get(column);
        line.append(cell).repeat(' ', columnWidths[column] + COLUMN_GAP - cell.length());
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
