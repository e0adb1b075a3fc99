package io.kestrel.storage.disk;

import java.util.List;

/** File names that begin with a zero-padded number, so that they sort numerically. */
public final class FileNames {
  private static final int DIGIT_COUNT = 19;

  private FileNames() {}

  public static String formatName(long number, String suffix) {
    String digits = Long.toString(number);
    return "0".repeat(DIGIT_COUNT - digits.length()) + digits + suffix;
  }

  /** Returns, in ascending order, the numbers of the files that {@link #formatName} named. */
  public static List<Long> listNumbers(Directory directory, String suffix) {
    return directory.listFiles(suffix).stream()
        .filter(name -> name.length() == DIGIT_COUNT + suffix.length())
        .map(name -> name.substring(0, DIGIT_COUNT))
        .filter(digits -> digits.matches("[0-8][0-9]+"))
        .map(Long::valueOf)
        .toList();
  }
}
