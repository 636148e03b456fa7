package muster.client.table;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import muster.client.table.TabCell.Flaw;
import muster.client.table.Table.Use;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** A workbook's row, which knows whether each cell can be taken as what a person sees there. */
record TabRow(
    long number,
    List<TabCell> cells,
    List<Area> areas,
    boolean isHiddenByHand,
    IntPredicate clocked) {

  TabCell cell(int column) {
    return column < cells.size() ? cells.get(column) : TabCell.BLANK;
  }

  boolean mayReadClock(int column) {
    return clocked.test(column);
  }

  /** Refuses the cell by its address, unless it is fit for that use. */
  void requirePlain(int column, Use use, List<String> headings) {
    Flaw flaw = flawOf(column, use, headings);
    String problem =
        flaw != null ? flaw.problem : use == Use.CODE ? misfitAsCode(cell(column).type()) : null;
    if (problem != null) {
      throw new MalformedException("the cell " + Area.lettersOf(column) + number + " " + problem);
    }
  }

  private @Nullable Flaw flawOf(int column, Use use, List<String> headings) {
    TabCell cell = cell(column);
    for (Area area : areas) {
      boolean matters =
          area.hasColumn(column)
              && switch (area.flaw()) {
                case MERGED -> !isOnlyWide(area, column, headings);
                case HIDDEN -> use == Use.FIELD && !cell.text().isEmpty();
                default -> !cell.text().isEmpty();
              };
      if (matters) {
        return area.flaw();
      }
    }
    return cell.flaw() == null && use == Use.TIME && mayReadClock(column)
        ? Flaw.CLOCKED
        : cell.flaw();
  }

  /** Whether a merge says nothing twice, since it is within one heading or is a line by itself. */
  private boolean isOnlyWide(Area merge, int column, List<String> headings) {
    boolean isBlank = cell(column).text().isEmpty();
    boolean isAlone = cells.stream().filter(cell -> !cell.text().isEmpty()).count() == 1;
    boolean hasOneHeading =
        IntStream.range(merge.firstColumn() + 1, Math.min(merge.lastColumn() + 1, headings.size()))
            .allMatch(i -> headings.get(i).isEmpty());
    return merge.firstRow() == merge.lastRow()
        && (isBlank ? isAlone || hasOneHeading : column == merge.firstColumn() && hasOneHeading);
  }

  private static @Nullable String misfitAsCode(TabCell.Type type) {
    String asText = "; give it the format Text, and type what it should say";
    return switch (type) {
      case DATE -> "is a date, which a spreadsheet also makes of a code such as 3-4" + asText;
      case DECIMAL ->
          "is a number that may be shown with more or fewer decimals than it has" + asText;
      case TEXT, TRUTH, NUMBER, SUM -> null;
    };
  }
}
