package muster.proof.merge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table of {@code folds.txt}, which explains its form. Answers depend on it, so it is fixed. */
public final class FoldTable {
  private static final List<String> LINES = readLines();

  static final FoldTable LETTERS = new FoldTable("letters");
  static final FoldTable CLASSES = new FoldTable("classes");
  static final FoldTable COMMON = new FoldTable("common");
  public static final FoldTable PLAIN_FOR_FIRST = new FoldTable("plain-in-0.2");
  public static final FoldTable UNKNOWN_TO_FIRST = new FoldTable("unknown-in-0.2");

  private record Range(int first, int last, boolean rising, List<Integer> target) {}

  private final NavigableMap<Integer, Range> ranges = new TreeMap<>();

  private FoldTable(String name) {
    LINES.stream()
        .dropWhile(line -> !line.equals("[" + name + "]"))
        .skip(1)
        .takeWhile(line -> !line.startsWith("["))
        .map(FoldTable::parse)
        .forEach(range -> ranges.put(range.first(), range));
  }

  public boolean has(int c) {
    return rangeOf(c) != null;
  }

  /** A character that the table does not list stays as it is. */
  public List<Integer> map(int c) {
    Range range = rangeOf(c);
    if (range == null) {
      return List.of(c);
    }
    return range.rising() ? List.of(range.target().getFirst() + c - range.first()) : range.target();
  }

  private @Nullable Range rangeOf(int c) {
    Map.Entry<Integer, Range> below = ranges.floorEntry(c);
    return below == null || c > below.getValue().last() ? null : below.getValue();
  }

  private static Range parse(String line) {
    String[] words = line.split(" ", -1);
    String[] ends = words[0].split("[-+]", -1);
    return new Range(
        Integer.parseInt(ends[0], 16),
        Integer.parseInt(ends[ends.length - 1], 16),
        words[0].contains("+"),
        Stream.of(words).skip(1).map(word -> Integer.valueOf(word, 16)).toList());
  }

  private static List<String> readLines() {
    try (InputStream in =
        Objects.requireNonNull(FoldTable.class.getResourceAsStream("folds.txt"))) {
      return new String(in.readAllBytes(), US_ASCII).lines().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
