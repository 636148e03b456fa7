package muster.client.table;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.codec.MalformedException;

/** The header of a CSV file, with its row of HXL hashtags if it has one. */
final class CsvHeader {
  private static final Pattern HASHTAG = Pattern.compile("#[A-Za-z]\\w*+(?: *+\\+\\w++)*+");

  private final List<String> headings;
  private final List<String> hashtags;
  private final List<String> names = new ArrayList<>();
  private final Set<String> knownHeadings = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /** {@code hashtags} is empty if there is no such row. */
  CsvHeader(List<String> headings, List<String> hashtags) {
    this.headings = headings;
    this.hashtags = hashtags;
    knownHeadings.addAll(headings);
    knownHeadings.remove("");
    for (int i = 0; i < headings.size(); i++) {
      String heading = headings.get(i);
      if (heading.isEmpty()) {
        names.add(nameAt(i));
      } else if (headings.indexOf(heading) == headings.lastIndexOf(heading)) {
        names.add(heading);
      } else {
        names.add(heading + "[" + Collections.frequency(headings.subList(0, i + 1), heading) + "]");
      }
    }
  }

  boolean hasHashtags() {
    return !hashtags.isEmpty();
  }

  /** Whether a row is this header again, as in files that were joined together. */
  boolean isHeader(List<String> cells) {
    return saysAgain(cells, headings) || saysAgain(cells, hashtags);
  }

  /** Whether most of a row's cells, and more than one, are headings of this header. */
  boolean resembles(List<String> cells) {
    long known = cells.stream().filter(knownHeadings::contains).distinct().count();
    return known > 1 && 2 * known > cells.stream().filter(cell -> !cell.isEmpty()).count();
  }

  private static boolean saysAgain(List<String> cells, List<String> known) {
    return IntStream.range(0, Math.max(cells.size(), known.size()))
        .allMatch(i -> cellAt(cells, i).equalsIgnoreCase(cellAt(known, i)));
  }

  static String cellAt(List<String> cells, int index) {
    return index < cells.size() ? cells.get(index) : "";
  }

  List<String> headings() {
    return headings;
  }

  /** A name for each column, with a number in brackets if its heading is blank or shared. */
  List<String> names() {
    return names;
  }

  /** A cell may lie beyond the header. */
  String nameAt(int index) {
    return index < names.size() ? names.get(index) : "[" + (index + 1) + "]";
  }

  boolean has(String wanted) {
    return !matches(wanted).isEmpty();
  }

  /** The one column that has this name or hashtag. */
  int indexOf(String wanted) {
    List<Integer> found = matches(wanted);
    if (found.size() == 1) {
      return found.getFirst();
    }
    if (found.isEmpty()) {
      throw new MalformedException(
          "no column is named \""
              + wanted
              + "\"; the columns are "
              + onOneLine(String.join(", ", names)));
    }
    throw new MalformedException(
        "the column \"%s\" is ambiguous; name one of %s"
            .formatted(
                wanted,
                onOneLine(found.stream().map(names::get).collect(Collectors.joining(", ")))));
  }

  private List<Integer> matches(String wanted) {
    List<Integer> exact = where(i -> names.get(i).equals(wanted));
    exact = exact.isEmpty() ? where(i -> onOneLine(names.get(i)).equals(wanted)) : exact;
    if (!exact.isEmpty()) {
      return exact;
    }
    boolean isTag = wanted.startsWith("#");
    List<String> tag = partsOf(wanted);
    List<Integer> whole =
        where(i ->
            onOneLine(headings.get(i)).equalsIgnoreCase(onOneLine(wanted))
                || (isTag && partsOf(hashtagAt(i)).equals(tag)));
    return whole.isEmpty() && isTag ? where(i -> partsOf(hashtagAt(i)).containsAll(tag)) : whole;
  }

  private static String onOneLine(String heading) {
    return heading.replaceAll("\\s+", " ");
  }

  /** Some files have hashtags in place of headings. */
  private String hashtagAt(int index) {
    return cellAt(hasHashtags() ? hashtags : headings, index);
  }

  /** A hashtag and its attributes, whose order and case mean nothing in HXL. */
  private static List<String> partsOf(String hashtag) {
    return Stream.of(hashtag.toLowerCase(Locale.ROOT).split("\\+"))
        .map(String::strip)
        .sorted()
        .toList();
  }

  private List<Integer> where(IntPredicate test) {
    return IntStream.range(0, names.size()).filter(test).boxed().toList();
  }

  /**
   * Whether a row under a header looks like hashtags. One alone could as well be data, such as the
   * name of a road, and so could those of columns whose later cells all start with #.
   */
  static boolean areHashtags(List<String> cells, List<List<String>> laterRows) {
    List<Integer> tags =
        IntStream.range(0, cells.size())
            .filter(i -> HASHTAG.matcher(cells.get(i)).matches())
            .boxed()
            .toList();
    return tags.size() > 1
        && 2L * tags.size() > cells.stream().filter(cell -> !cell.isEmpty()).count()
        && (laterRows.isEmpty()
            || laterRows.stream()
                .anyMatch(row -> tags.stream().anyMatch(i -> isNoHashtag(cellAt(row, i)))));
  }

  /** Whether its row of hashtags has another cell too, so that it may as well be data. */
  boolean hasUnclearHashtags() {
    return hashtags.stream().anyMatch(CsvHeader::isNoHashtag);
  }

  private static boolean isNoHashtag(String cell) {
    return !cell.isEmpty() && !cell.startsWith("#");
  }
}
