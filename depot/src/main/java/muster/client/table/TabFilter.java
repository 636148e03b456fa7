package muster.client.table;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import javax.xml.stream.XMLStreamException;
import muster.client.input.TypedText;
import muster.client.table.TabCell.Flaw;

/**
 * A filter of a tab, or of a table in it. A file marks the rows that it leaves out just as it marks
 * those that were hidden by hand.
 *
 * @param shown the texts that each filtered column lets through. It has none if it goes by a rule.
 */
record TabFilter(Area range, Map<Integer, Set<String>> shown) {
  /** From the element {@code autoFilter}. */
  static TabFilter read(WorkbookPart part) throws XMLStreamException {
    String ref = part.attribute("ref");
    Area range = Area.of(ref.isEmpty() ? "A:A" : ref, Flaw.HIDDEN);
    Map<Integer, Set<String>> shown = new HashMap<>();
    int column = -1;
    for (int outer = part.depth(); part.nextWithin(outer); ) {
      if (part.depth() == outer + 1) {
        boolean isColumn = part.name().equals("filterColumn");
        column = isColumn ? range.firstColumn() + part.number("colId", 0) : -1;
      } else if (column >= 0) {
        Set<String> texts =
            shown.computeIfAbsent(column, _ -> new TreeSet<>(String.CASE_INSENSITIVE_ORDER));
        if (part.name().equals("filter") || part.flag("blank")) {
          texts.add(TypedText.tidy(part.attribute("val")));
        }
      }
    }
    return new TabFilter(range, shown);
  }

  boolean mayHide(long row, List<String> cells) {
    return range.firstRow() < row
        && row <= range.lastRow()
        && shown.entrySet().stream()
            .anyMatch(texts -> !texts.getValue().contains(CsvHeader.cellAt(cells, texts.getKey())));
  }
}
