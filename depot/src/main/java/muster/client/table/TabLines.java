package muster.client.table;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import muster.client.table.TabCell.Flaw;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** The rows of a workbook's tab. A cell that cannot be read has a flaw, and stops nothing here. */
final class TabLines implements Lines {
  /** A range within one column, or a table's column as its row of totals names it. */
  private static final Pattern SUM =
      Pattern.compile(
          "(?:SUM|SUBTOTAL|AGGREGATE)\\([0-9, ]*+(?:\\$?([A-Z]{1,3})\\$?[0-9]++:\\$?\\1\\$?[0-9]|(?<=,)\\w*+\\[[^@#\\[])");

  /** In a formula: a text, a cell by its column and row, or any other name. */
  private static final Pattern WORD =
      Pattern.compile(
          "\"[^\"]*+\"|\\$?([A-Z]{1,3})([0-9]++)(?![\\p{L}_.(!])|[\\p{L}_][\\p{L}\\w.]*+\\(?");

  private static final Pattern NEAR_CALL =
      Pattern.compile("(?i)(?!NOW|TODAY|INDIRECT|OFFSET).*\\(");

  /**
   * What the rest of the workbook says of the cells. The areas are in order of their first rows.
   */
  record Context(
      List<TabCell> sharedTexts,
      List<CellStyle> styles,
      LocalDateTime dayZero,
      boolean hasResults,
      List<Area> areas,
      List<TabFilter> filters,
      BooleanSupplier readsClock) {}

  private final WorkbookPart part;
  private final Context context;
  private final Deque<Area> below;
  private final List<Area> here = new ArrayList<>();

  /** The columns whose latest formula may depend on more than what is typed in its row. */
  private final BitSet farColumns = new BitSet();

  private BitSet farCells = new BitSet();
  private int number;

  TabLines(WorkbookPart part, Context context) {
    this.part = part;
    this.context = context;
    below = new ArrayDeque<>(context.areas);
  }

  @Override
  public @Nullable Line next() {
    try {
      while (part.nextWithin(0)) {
        boolean isHidden = part.flag("hidden") || part.attribute("ht").matches("0[.0]*");
        List<TabCell> cells = part.name().equals("row") ? cellsOfRow() : List.of();
        if (!cells.isEmpty()) {
          while (!below.isEmpty() && below.getFirst().firstRow() <= number) {
            here.add(below.removeFirst());
          }
          here.removeIf(area -> area.lastRow() < number);
          BitSet far = farCells;
          List<String> texts = cells.stream().map(TabCell::text).toList();
          return new Line(
              number,
              texts,
              new TabRow(
                  number,
                  cells,
                  List.copyOf(here),
                  isHidden && context.filters.stream().noneMatch(one -> one.mayHide(number, texts)),
                  at -> far.get(at) && context.readsClock.getAsBoolean()));
        }
      }
      return null;
    } catch (XMLStreamException | RuntimeException e) {
      throw Workbook.unreadable(e);
    }
  }

  private List<TabCell> cellsOfRow() throws XMLStreamException {
    int last = number;
    number = part.number("r", number + 1);
    MalformedException.require(number > last, "its rows are out of order; save it again");
    List<TabCell> cells = new ArrayList<>();
    farCells = new BitSet();
    int column = -1;
    for (int row = part.depth(); part.nextWithin(row); ) {
      if (part.name().equals("c")) {
        column = part.attribute("r").isEmpty() ? column + 1 : Area.columnOf(part.attribute("r"));
        MalformedException.require(
            column >= cells.size() && column < Area.MAX_COLUMNS,
            "its cells are out of order; save it again");
        TabCell cell = cell(column);
        if (!cell.equals(TabCell.BLANK)) {
          cells.addAll(Collections.nCopies(column - cells.size(), TabCell.BLANK));
          cells.add(cell);
        }
      }
    }
    return cells;
  }

  private TabCell cell(int column) throws XMLStreamException {
    String type = part.attribute("t");
    int styleIndex = part.number("s", 0);
    CellStyle style =
        styleIndex < context.styles.size() ? context.styles.get(styleIndex) : CellStyle.PLAIN;
    String formula = null;
    String stored = null;
    TabCell cell = TabCell.BLANK;
    for (int outer = part.depth(); part.nextWithin(outer); ) {
      switch (part.name()) {
        case "f" -> formula = part.text();
        case "v" -> stored = part.text();
        case "is" -> cell = style.show(part.richText());
        default -> {}
      }
    }
    cell = stored == null || stored.isEmpty() ? cell : cellOf(type, stored, style);
    if (formula == null) {
      return cell;
    }
    // A formula that was filled down is spelt only in its first cell.
    if (!formula.isEmpty()) {
      farColumns.set(
          column, !WORD.matcher(formula).results().allMatch(word -> isNear(word, column)));
    }
    farCells.set(column, farColumns.get(column));
    // Only a text can be an empty result.
    if (!context.hasResults || stored == null || (stored.isEmpty() && !type.equals("str"))) {
      return new TabCell(cell.text(), cell.type(), Flaw.UNCALCULATED);
    }
    return cell.type() == TabCell.Type.NUMBER && addsUp(formula, column)
        ? new TabCell(cell.text(), TabCell.Type.SUM, cell.flaw())
        : cell;
  }

  private TabCell cellOf(String type, String stored, CellStyle style) {
    try {
      return switch (type) {
        case "s" -> style.show(context.sharedTexts.get(Integer.parseInt(stored)));
        case "str", "inlineStr" -> style.show(WorkbookPart.textCell(stored));
        case "b" ->
            style.show(
                new TabCell(Boolean.toString(stored.matches("1|true")), TabCell.Type.TRUTH, null));
        case "d" ->
            style.show(
                stored.matches(".*T[0-9:.]+")
                    ? CellStyle.dateCell(LocalDateTime.parse(stored))
                    : new TabCell(stored, TabCell.Type.DATE, null));
        case "e" -> new TabCell(stored, TabCell.Type.TEXT, Flaw.FAILED);
        default -> style.show(new BigDecimal(stored.strip()), context.dayZero);
      };
    } catch (RuntimeException _) {
      return new TabCell(stored, TabCell.Type.TEXT, Flaw.FAILED);
    }
  }

  private boolean isNear(MatchResult word, int column) {
    if (word.group(1) == null) {
      return word.group().startsWith("\"") || NEAR_CALL.matcher(word.group()).matches();
    }
    int other = Area.columnOf(word.group(1));
    return word.group(2).equals(Integer.toString(number)) && other < column && !farCells.get(other);
  }

  private static boolean addsUp(String formula, int column) {
    Matcher sum = SUM.matcher(formula);
    return sum.lookingAt() && (sum.group(1) == null || Area.columnOf(sum.group(1)) == column);
  }

  @Override
  public void close() throws IOException {
    part.close();
  }
}
