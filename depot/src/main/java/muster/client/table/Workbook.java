package muster.client.table;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import muster.client.input.TypedText;
import muster.client.table.TabCell.Flaw;
import muster.proof.codec.MalformedException;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.jspecify.annotations.Nullable;

/**
 * One tab of an .xlsx file. The file and its shared texts are kept in memory, and its rows are not.
 */
public final class Workbook implements Lines.Source {
  private static final int MAX_BYTES = 64 << 20;
  private static final long MAX_PART_BYTES = 2L * MAX_BYTES;
  private static final long MAX_TAB_BYTES = 2L << 30;
  private static final Pattern CLOCK = Pattern.compile("(?i)\\b(?:NOW|TODAY) *\\(");

  private record Tab(String name, boolean isShown, String part) {}

  private final ZipFile zip;
  private final List<Tab> tabs = new ArrayList<>();
  private final List<TabCell> sharedTexts = new ArrayList<>();
  private final List<CellStyle> styles = new ArrayList<>();
  private final List<Area> areas = new ArrayList<>();
  private final List<TabFilter> filters = new ArrayList<>();

  /** The styles of conditional formatting that strike a cell through. */
  private final BitSet strikingRules = new BitSet();

  private final String tabPart;
  private LocalDate dayZero = LocalDate.of(1899, 12, 30);
  private boolean hasResults = true;
  private final String mainPart;
  private @Nullable Boolean readsClock;

  /** Reads all but the tab's cells. With no name, the tab is the only one that is shown. */
  public Workbook(TableBytes file, @Nullable String tab) throws IOException {
    byte[] bytes;
    try (InputStream in = file.open()) {
      bytes = in.readNBytes(MAX_BYTES + 1);
    }
    MalformedException.require(bytes.length > 0, "it is empty");
    MalformedException.require(bytes.length <= MAX_BYTES, WorkbookPart.TOO_LARGE);
    try {
      zip = ZipFile.builder().setSeekableByteChannel(new SeekableInMemoryByteChannel(bytes)).get();
      mainPart = partsNamedBy("").getOrDefault("officeDocument", "");
      Map<String, String> parts = partsNamedBy(mainPart);
      readSettings(parts);
      tabPart = chosen(tab).part;
      readSharedTexts(parts.get("sharedStrings"));
      readStyles(parts.get("styles"));
      findAreas();
    } catch (IOException | XMLStreamException | RuntimeException e) {
      throw unreadable(e);
    }
  }

  @Override
  public List<Character> delimiters() {
    return List.of('\t');
  }

  @Override
  public Lines open(char delimiter, boolean multiline) throws IOException {
    try {
      return new TabLines(
          new WorkbookPart(zip, tabPart),
          new TabLines.Context(
              sharedTexts,
              styles,
              dayZero.atStartOfDay(),
              hasResults,
              areas,
              filters,
              this::readsClock));
    } catch (XMLStreamException e) {
      throw unreadable(e);
    }
  }

  /** When it says that it was last saved, which a copy keeps. It need not say, or be readable. */
  public long savedMillis() {
    try (var part = open(partsNamedBy("").getOrDefault("core-properties", ""))) {
      while (part.nextWithin(0)) {
        if (part.name().equals("modified")) {
          return Instant.parse(part.text().strip()).toEpochMilli();
        }
      }
    } catch (IOException | XMLStreamException | RuntimeException _) {
      // The file's own time must do.
    }
    return Long.MAX_VALUE;
  }

  /** Whether any formula does. That takes a pass over every tab, so it is put off until needed. */
  private boolean readsClock() {
    if (readsClock == null) {
      readsClock =
          Stream.concat(Stream.of(mainPart), tabs.stream().map(Tab::part))
              .anyMatch(this::mayReadClock);
    }
    return readsClock;
  }

  private boolean mayReadClock(String name) {
    try (var part = WorkbookPart.checked(zip, name, MAX_TAB_BYTES)) {
      while (part.nextWithin(0)) {
        boolean isFormula = part.name().equals("f") || part.name().equals("definedName");
        if (isFormula && CLOCK.matcher(part.text()).find()) {
          return true;
        }
      }
      return false;
    } catch (IOException | XMLStreamException | RuntimeException _) {
      return true;
    }
  }

  /** Each is listed under its id, and under the last word of its type. */
  private Map<String, String> partsNamedBy(String source) throws IOException, XMLStreamException {
    int name = source.lastIndexOf('/') + 1;
    Path folder = Path.of("/" + source.substring(0, name));
    Map<String, String> parts = new HashMap<>();
    try (var part = open(source.substring(0, name) + "_rels/" + source.substring(name) + ".rels")) {
      while (part.nextWithin(0)) {
        String target =
            folder.resolve(part.attribute("Target")).normalize().toString().substring(1);
        parts.put("#" + part.attribute("Id"), target);
        parts.put(part.attribute("Type").replaceFirst(".*/", ""), target);
      }
    }
    return parts;
  }

  private void readSettings(Map<String, String> parts) throws IOException, XMLStreamException {
    try (var part = open(mainPart)) {
      while (part.nextWithin(0)) {
        dayZero = part.flag("date1904") ? LocalDate.of(1904, 1, 1) : dayZero;
        // A program that writes formulas leaves them blank or 0, and asks for this.
        hasResults &= !part.flag("fullCalcOnLoad");
        if (part.name().equals("sheet")) {
          boolean isShown = part.attribute("state").matches("|visible");
          tabs.add(
              new Tab(
                  part.attribute("name"),
                  isShown,
                  parts.getOrDefault("#" + part.attribute("id"), "")));
        }
      }
    }
  }

  private Tab chosen(@Nullable String name) {
    List<Tab> shown = tabs.stream().filter(Tab::isShown).toList();
    List<Tab> found =
        name == null
            ? shown
            : tabs.stream().filter(tab -> TypedText.tidy(tab.name).equalsIgnoreCase(name)).toList();
    MalformedException.require(
        found.size() == 1,
        "name one of its tabs with --tab: " + shown.stream().map(Tab::name).toList());
    return found.getFirst();
  }

  private void readSharedTexts(@Nullable String name) throws IOException, XMLStreamException {
    try (var part = name == null ? null : open(name)) {
      while (part != null && part.nextWithin(0)) {
        if (part.name().equals("si")) {
          sharedTexts.add(part.richText());
        }
      }
    }
  }

  private void readStyles(@Nullable String name) throws IOException, XMLStreamException {
    Map<Integer, String> formats = new HashMap<>();
    Map<List<Object>, CellStyle> known = new HashMap<>();
    BitSet struckFonts = new BitSet();
    String list = "";
    int index = 0;
    try (var part = name == null ? null : open(name)) {
      while (part != null && part.nextWithin(0)) {
        list = part.depth() == 2 ? part.name() : list;
        index = part.depth() == 2 ? -1 : part.depth() == 3 ? index + 1 : index;
        if (part.isStrike() && list.matches("fonts|dxfs")) {
          (list.equals("fonts") ? struckFonts : strikingRules).set(index);
        } else if (list.equals("numFmts") && part.depth() == 3) {
          formats.put(part.number("numFmtId", 0), part.attribute("formatCode"));
        } else if (list.equals("cellXfs") && part.name().equals("xf")) {
          String format = formats.computeIfAbsent(part.number("numFmtId", 0), CellStyle::builtIn);
          boolean isStruck = struckFonts.get(part.number("fontId", 0));
          styles.add(
              known.computeIfAbsent(
                  List.of(format, isStruck), _ -> new CellStyle(format, isStruck)));
        }
      }
    }
  }

  /** A tab lists its merges and rules after its rows, so this takes a pass of its own. */
  private void findAreas() throws IOException, XMLStreamException {
    String ruled = "";
    Set<String> tables = new HashSet<>();
    try (var part = WorkbookPart.checked(zip, tabPart, MAX_TAB_BYTES)) {
      while (part.nextWithin(0)) {
        switch (part.name()) {
          case "mergeCell" -> areas.add(Area.of(part.attribute("ref"), Flaw.MERGED));
          case "col" -> {
            if (part.flag("hidden")) {
              areas.add(
                  new Area(
                      0,
                      Long.MAX_VALUE,
                      part.number("min", 1) - 1,
                      part.number("max", 1) - 1,
                      Flaw.HIDDEN));
            }
          }
          case "conditionalFormatting" -> ruled = part.attribute("sqref");
          case "cfRule" -> {
            if (!part.attribute("dxfId").isEmpty() && strikingRules.get(part.number("dxfId", 0))) {
              for (String range : ruled.split(" ", -1)) {
                areas.add(Area.of(range, Flaw.STRUCK_BY_RULE));
              }
            }
          }
          case "tablePart" -> tables.add("#" + part.attribute("id"));
          default -> readIfFilter(part);
        }
      }
    }
    areas.sort(Comparator.comparingLong(Area::firstRow));
    Map<String, String> parts = tables.isEmpty() ? Map.of() : partsNamedBy(tabPart);
    for (String table : tables) {
      try (var part = open(parts.getOrDefault(table, ""))) {
        while (part.nextWithin(0)) {
          readIfFilter(part);
        }
      }
    }
  }

  /** One that lies deeper belongs to a saved view, which is not in use. */
  private void readIfFilter(WorkbookPart part) throws XMLStreamException {
    if (part.depth() == 2 && part.name().equals("autoFilter")) {
      filters.add(TabFilter.read(part));
    }
  }

  private WorkbookPart open(String name) throws IOException, XMLStreamException {
    return WorkbookPart.checked(zip, name, MAX_PART_BYTES);
  }

  static MalformedException unreadable(Exception cause) {
    return cause instanceof MalformedException known
        ? known
        : new MalformedException(
            "it cannot be read as a workbook (%s); save it again as .xlsx with no password, or as CSV"
                .formatted(cause.getMessage()));
  }
}
