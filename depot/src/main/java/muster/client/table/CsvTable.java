package muster.client.table;

import static muster.client.table.CsvHeader.cellAt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import muster.client.table.Lines.Line;
import muster.client.table.Table.Row;
import muster.io.json.CanonicalJson;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file, or a workbook's tab. Its header is the row that has the columns which the user named.
 * That settles the delimiter and skips any title. If several rows have them, the user must say
 * which it is.
 */
public final class CsvTable implements Table {
  private static final int MAX_ROWS_TO_HEADER = 30;
  private static final Pattern NUMBER = Pattern.compile("-?[0-9][-0-9.,:/ TZ]*");
  private static final Pattern DATED = Pattern.compile("\\b(?:19|20)[0-9]{2}\\b|[0-9][-/][0-9]");

  private final Lines lines;
  private final Header header;
  private final Map<String, Integer> indexes;
  private final @Nullable SplitAmounts splitAmounts;

  /** The first column of the key. */
  private final int keyIndex;

  /** The first row under the latest header. */
  private @Nullable Line firstRow;

  /** A row that may be the header, and how many of the named columns it has. */
  private record Header(char delimiter, CsvHeader columns, long lastLine, long found) {}

  /**
   * Finds the header.
   *
   * @param headerLine its line, or 0 to look for it
   * @param multiline whether the user has said that no quote is a stray one
   * @param amounts the wanted column whose numbers may have commas between thousands, if any
   */
  public CsvTable(
      Lines.Source file,
      List<String> wanted,
      long headerLine,
      boolean multiline,
      @Nullable String amounts)
      throws IOException {
    header = findHeader(file, wanted, headerLine);
    MalformedException.require(
        !header.columns.hasUnclearHashtags(),
        "line "
            + header.lastLine
            + " could be HXL hashtags or a row; leave only hashtags in it, or move it further down");
    List<String> names = header.columns.names();
    MalformedException.require(
        Set.copyOf(names).size() == names.size(), "two columns cannot be told apart; rename one");
    indexes = new HashMap<>();
    wanted.forEach(name -> indexes.put(name, header.columns.indexOf(name)));
    keyIndex = header.columns.indexOf(wanted.getFirst());
    Integer column = amounts == null || header.delimiter != ',' ? null : indexes.get(amounts);
    splitAmounts =
        column == null || indexes.containsValue(column + 1)
            ? null
            : new SplitAmounts(header.columns, column);
    lines = file.open(header.delimiter, multiline);
  }

  @Override
  public @Nullable Row next() throws IOException {
    for (Line line = lines.next(); line != null; line = lines.next()) {
      if (line.number() <= header.lastLine || header.columns.isHeader(line.cells())) {
        firstRow = null;
      } else if (!isBlank(line)) {
        line = line.widenedTo(header.columns.headings().size());
        firstRow = firstRow == null ? line : firstRow;
        CsvRow row = new CsvRow(line, problemOf(line, firstRow));
        if (splitAmounts != null && row.problem == null) {
          splitAmounts.add(line);
        }
        return row;
      }
    }
    if (splitAmounts != null) {
      splitAmounts.requireNone();
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  /** A formula with no result makes a row only in a column that is read. */
  private boolean isBlank(Line line) {
    TabRow typed = line.typed();
    return typed != null
        && line.cells().stream().allMatch(String::isEmpty)
        && indexes.values().stream().allMatch(index -> typed.cell(index).flaw() == null);
  }

  /** Why a row's cells may be under the wrong headings, or null. */
  private @Nullable String problemOf(Line line, Line first) {
    List<String> cells = line.cells();
    List<String> headings = header.columns.headings();
    if (header.columns.resembles(cells) || headsKeys(cells)) {
      return "it is the header of another table; import each table by itself, or if it is a row, rename the columns";
    }
    if (line.typed() != null) {
      // No stray delimiter can have moved a workbook's cells.
      return null;
    }
    List<String> longer = cells.size() > headings.size() ? cells : headings;
    int shared = Math.min(cells.size(), headings.size());
    if (!longer.subList(shared, longer.size()).stream().allMatch(String::isEmpty)) {
      return "it has %d cells, and the header has %d".formatted(cells.size(), headings.size());
    }
    // A stray delimiter pushes a blank last cell past the header. That is not the cause if every
    // row has such cells, or if the last column is a named one, which would not be left blank.
    int width = Math.max(cells.size(), headings.size());
    if (width != Math.max(first.cells().size(), headings.size())
        && !indexes.containsValue(headings.size() - 1)) {
      return "it has %d cells, line %d has %d and the header has %d; quote any cell with a \"%s\" in it"
          .formatted(
              cells.size(),
              first.number(),
              first.cells().size(),
              headings.size(),
              header.delimiter);
    }
    for (int index : indexes.values()) {
      String joined = cellAt(cells, index) + header.delimiter + cellAt(cells, index + 1);
      if ((width > headings.size() || cellAt(headings, index + 1).isEmpty())
          && SplitAmounts.SPLIT.matcher(joined).matches()) {
        return "%s may be one number in two cells; quote it, or give each column a heading"
            .formatted(joined);
      }
    }
    return null;
  }

  /** Whether a row's key is its column's heading. */
  private boolean headsKeys(List<String> cells) {
    String heading = cellAt(header.columns.headings(), keyIndex);
    return !heading.isEmpty() && heading.equalsIgnoreCase(cellAt(cells, keyIndex));
  }

  private static Header findHeader(Lines.Source file, List<String> wanted, long headerLine)
      throws IOException {
    List<Header> tried = new ArrayList<>();
    for (char delimiter : file.delimiters()) {
      List<Line> top = top(file, delimiter, headerLine);
      for (int i = 0;
          i < top.size() && (headerLine == 0 || top.get(i).number() == headerLine);
          i++) {
        Line below = top.get(Math.min(i + 1, top.size() - 1));
        boolean tagged =
            CsvHeader.areHashtags(
                below.cells(), top.stream().skip(i + 2L).map(Line::cells).toList());
        CsvHeader columns = new CsvHeader(top.get(i).cells(), tagged ? below.cells() : List.of());
        long lastLine = (columns.hasHashtags() ? below : top.get(i)).number();
        Header header =
            new Header(delimiter, columns, lastLine, wanted.stream().filter(columns::has).count());
        if (header.found == wanted.size()) {
          if (headerLine == 0) {
            requireOnlyHeader(top, top.get(i), header, wanted);
          }
          return header;
        }
        tried.add(header);
      }
    }
    if (tried.isEmpty()) {
      throw new MalformedException(
          headerLine == 0
              ? "it has no header row"
              : "--header names line %d, where no row starts".formatted(headerLine));
    }
    // Its columns are for the message.
    return Collections.max(
        tried,
        Comparator.comparingLong(Header::found)
            .thenComparingInt(one -> one.columns.names().size()));
  }

  /** A title may have the named columns' headings, and a sort may have moved the header down. */
  private static void requireOnlyHeader(
      List<Line> top, Line first, Header header, List<String> wanted) {
    for (Line line : top) {
      List<String> cells = filled(line);
      if (line.number() > header.lastLine
          && !header.columns.isHeader(line.cells())
          && wanted.stream().allMatch(new CsvHeader(cells, List.of())::has)) {
        throw new MalformedException(
            ("lines %d and %d could each be the header; give its line with --header, or if each"
                    + " heads a table, import each table by itself")
                .formatted(first.number(), line.number()));
      }
      if (line.number() < first.number() && mayBeRow(line, top, header, wanted)) {
        throw new MalformedException(
            ("line %d looks like a row, but is above the header; move it below, or give --header %d"
                    + " if it is a title")
                .formatted(line.number(), first.number()));
      }
    }
  }

  /** Whether a line is as full as the header and has an amount, or has what the rows below have. */
  private static boolean mayBeRow(Line line, List<Line> top, Header header, List<String> wanted) {
    List<Integer> named = wanted.stream().map(header.columns::indexOf).distinct().toList();
    long headings = header.columns.headings().stream().filter(cell -> !cell.isEmpty()).count();
    int cells = filled(line).size();
    if (cells >= headings && named.stream().anyMatch(i -> isAmount(cellAt(line.cells(), i)))) {
      return true;
    }
    return top.stream()
        .filter(row -> row.number() > header.lastLine)
        .filter(row -> named.size() > 1 || (cells > 1 && 2 * cells >= filled(row).size()))
        .anyMatch(row ->
            named.stream().allMatch(i -> isLike(cellAt(line.cells(), i), cellAt(row.cells(), i))));
  }

  private static boolean isLike(String cell, String below) {
    return !cell.isEmpty()
        && !below.isEmpty()
        && (NUMBER.matcher(below).matches()
            ? NUMBER.matcher(cell).lookingAt()
            : !NUMBER.matcher(cell).matches());
  }

  private static List<String> filled(Line line) {
    return line.cells().stream().filter(cell -> !cell.isEmpty()).toList();
  }

  /** Whether it is a number, and no year or date, which may be a heading. */
  private static boolean isAmount(String cell) {
    return NUMBER.matcher(cell).matches() && !DATED.matcher(cell).find();
  }

  private static List<Line> top(Lines.Source file, char delimiter, long fromLine)
      throws IOException {
    List<Line> top = new ArrayList<>();
    try (Lines lines = file.open(delimiter, true)) {
      for (Line line; top.size() < MAX_ROWS_TO_HEADER && (line = lines.next()) != null; ) {
        if (line.number() >= fromLine) {
          top.add(line);
        }
      }
    } catch (MalformedException wrongDelimiter) {
      // If it is the right one after all, reading the rows reports the same problem.
      if (file.delimiters().size() == 1) {
        throw wrongDelimiter;
      }
    }
    return top;
  }

  private final class CsvRow implements Row {
    private final Line line;
    private final @Nullable String problem;
    private @Nullable String json;

    CsvRow(Line line, @Nullable String problem) {
      this.line = line;
      this.problem = problem;
    }

    @Override
    public long number() {
      return line.number();
    }

    @Override
    public String text(String column) {
      return cellAt(cells(), indexOf(column));
    }

    @Override
    public void requirePlain(String column, Use use) {
      requirePlain(indexOf(column), use);
    }

    @Override
    public void requirePlain() {
      for (int i = 0; i < cells().size(); i++) {
        requirePlain(i, indexes.containsValue(i) ? Use.VALUE : Use.FIELD);
      }
    }

    private void requirePlain(int index, Use use) {
      String text = cellAt(cells(), index);
      if (line.typed() != null) {
        line.typed().requirePlain(index, use, header.columns.headings());
      }
      if (use != Use.CODE && SpoiltCells.isFailed(text)) {
        throw new MalformedException(
            "%s is \"%s\", which a spreadsheet shows in place of a value; type the value"
                .formatted(header.columns.nameAt(index), text));
      }
    }

    @Override
    public boolean isDate(String column) {
      return has(column, TabCell.Type.DATE);
    }

    @Override
    public boolean isSum(String column) {
      return has(column, TabCell.Type.SUM);
    }

    @Override
    public boolean mayReadClock(int index) {
      return line.typed() != null && line.typed().mayReadClock(index);
    }

    @Override
    public boolean isHiddenByHand() {
      return line.typed() != null && line.typed().isHiddenByHand();
    }

    private boolean has(String column, TabCell.Type type) {
      return line.typed() != null && line.typed().cell(indexOf(column)).type() == type;
    }

    private int indexOf(String column) {
      return Objects.requireNonNull(indexes.get(column));
    }

    @Override
    public List<String> texts() {
      return cells();
    }

    @Override
    public List<String> columns() {
      return header.columns.names();
    }

    @Override
    public @Nullable String typed(String column, Numerals numerals) {
      return line.typed() == null || text(column).isEmpty()
          ? null
          : line.typed().cell(indexOf(column)).json();
    }

    @Override
    public String json() {
      json = json == null ? toJson(i -> CanonicalJson.string(line.cells().get(i))) : json;
      return json;
    }

    @Override
    public String json(Numerals numerals) {
      TabRow typed = line.typed();
      return toJson(i ->
          typed == null
              ? numerals.json(header.columns.nameAt(i), line.cells().get(i))
              : typed.cell(i).json());
    }

    private String toJson(IntFunction<String> jsonOfCell) {
      SortedMap<String, String> members = new TreeMap<>();
      List<String> cells = cells();
      for (int i = 0; i < cells.size(); i++) {
        boolean isBlank = cells.get(i).isEmpty();
        if (!isBlank || !cellAt(header.columns.headings(), i).isEmpty()) {
          members.put(header.columns.nameAt(i), isBlank ? "null" : jsonOfCell.apply(i));
        }
      }
      return CanonicalJson.object(members);
    }

    private List<String> cells() {
      if (problem != null) {
        throw new MalformedException(problem);
      }
      return line.cells();
    }
  }
}
