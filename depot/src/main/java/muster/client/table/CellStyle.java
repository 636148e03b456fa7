package muster.client.table;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Pattern;
import muster.client.table.TabCell.Flaw;

/** How a workbook shows a cell: its number format, and whether it is struck through. */
final class CellStyle {
  private static final Pattern QUOTED = Pattern.compile("\"[^\"]*\"");

  static final CellStyle PLAIN = new CellStyle(builtIn(0), false);

  /** A spreadsheet shows no more, and the rest is the noise of binary fractions. */
  private static final MathContext SHOWN_DIGITS = new MathContext(15);

  private static final int MAX_SCALE = 50;
  private static final int LAST_YEAR = 9999;
  private static final double DAY_MILLIS = 86_400_000;

  private final boolean isDate;
  private final boolean isStruck;

  /** For positive numbers, negative ones, zero and text, without what only pads or colours them. */
  private final List<String> sections;

  private final boolean[] isPlain = new boolean[4];

  CellStyle(String format, boolean isStruck) {
    this.isStruck = isStruck;
    String symbols = format.replaceAll("\"[^\"]*\"|[\\\\_*].|\\[[^]]*]", "");
    // A span such as [h]:mm is no time of day.
    isDate =
        Pattern.compile("(?i)[ymdhs]").matcher(symbols).find()
            && !format.matches("(?i).*\\[[hms]+].*");
    // Zeros in quotes are shown beside the number, and must not pass for places of its digits.
    String marked =
        QUOTED.matcher(format).replaceAll(text -> text.group().contains("0") ? "~" : "$0");
    String shown =
        marked.replaceAll(
            "(?i)[_*].|\\[(?:[a-z]{3,}[0-9]*|\\$-[0-9a-z-]+)]|[\\\\\"\\s\\u00a0]", "");
    String digits = "(?i:General|@|(?:[#?0,]*[#?0])?(?:\\.[#?0]*)?(?<=[#?0.]))";
    // Lakhs and crores are grouped by sections for numbers of each size.
    String bySize = "\\A(?:\\[>=?[0-9]+](?!00)%s;)+(?!00)".formatted(digits);
    sections = List.of(shown.replaceFirst(bySize, "").split(";", -1));
    isPlain[0] = sections.getFirst().matches("\\+?" + digits);
    boolean isRed = format.matches("(?i)[^;]*;\\[red].*");
    isPlain[1] =
        (sections.size() < 2 || sections.get(1).equals("@"))
            ? isPlain[0]
            : sections
                .get(1)
                .matches((isRed ? "~|" : "").concat("[-−]~|~-|\\(~\\)").replace("~", digits));
    // Beside those, LibreOffice shows no minus.
    isPlain[1] &= !shown.startsWith("[>");
    isPlain[2] = sections.size() < 3 ? isPlain[0] : sections.get(2).matches("[-–—]?\\?*|" + digits);
    isPlain[3] = sections.getLast().equals("@") || (sections.size() < 4 && !symbols.contains("@"));
  }

  /** The formats that ECMA-376 builds in, or one of the same sort. */
  static String builtIn(int id) {
    if ((id >= 14 && id <= 22) || (id >= 27 && id <= 36) || (id >= 50 && id <= 58)) {
      return "yyyy-mm-dd";
    }
    return switch (id) {
      case 0, 49 -> "General";
      case 1, 3, 37, 38, 41 -> "#,##0";
      case 2, 4, 39, 40, 43 -> "#,##0.00";
      default -> "0%";
    };
  }

  TabCell show(TabCell text) {
    return text.with(isStruck ? Flaw.STRUCK : isPlain[3] ? null : Flaw.FORMATTED);
  }

  /** {@code dayZero} is the day that the workbook counts dates from. */
  TabCell show(BigDecimal stored, LocalDateTime dayZero) {
    BigDecimal number = stored.round(SHOWN_DIGITS).stripTrailingZeros();
    boolean isShown = isDate || isPlain[number.signum() > 0 ? 0 : number.signum() < 0 ? 1 : 2];
    TabCell cell =
        Math.abs(number.scale()) > MAX_SCALE
            ? new TabCell(number.toString(), TabCell.Type.TEXT, null)
            : isDate ? dateOf(stored.doubleValue(), dayZero) : numberOf(number);
    return cell.with(isStruck ? Flaw.STRUCK : isShown ? null : Flaw.FORMATTED);
  }

  private TabCell numberOf(BigDecimal number) {
    String digits = number.toPlainString();
    String format = sections.getFirst();
    // A code such as 007 is often a number that is shown with zeros.
    if (digits.length() < format.length() && format.matches("0+") && digits.matches("[0-9]+")) {
      return new TabCell(format.substring(digits.length()) + digits, TabCell.Type.TEXT, null);
    }
    boolean isGeneral = format.equalsIgnoreCase("General") || format.equals("@");
    return new TabCell(
        digits,
        number.scale() <= 0 || isGeneral ? TabCell.Type.NUMBER : TabCell.Type.DECIMAL,
        null);
  }

  private static TabCell dateOf(double days, LocalDateTime dayZero) {
    LocalDateTime time = dayZero.plus(Math.round(days * DAY_MILLIS), ChronoUnit.MILLIS);
    return days >= 0 && days < 1
        ? new TabCell(time.toLocalTime().toString(), TabCell.Type.DATE, null)
        : dateCell(time).with(days < 0 || time.getYear() > LAST_YEAR ? Flaw.FAILED : null);
  }

  static TabCell dateCell(LocalDateTime time) {
    boolean isDay = time.toLocalTime().equals(LocalTime.MIDNIGHT);
    return new TabCell((isDay ? time.toLocalDate() : time).toString(), TabCell.Type.DATE, null);
  }
}
