package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.merge.Citations;
import org.jspecify.annotations.Nullable;

/**
 * What tells an added row from an equal one, if it has no name. It is the row's blob.
 *
 * @param order rises through the file, or is 0 for a row with a time. An inserted row gets a
 *     fraction, so that no other changes.
 * @param others a hash of its cells but the amount, the key and the time. In a protected kind it is
 *     stored keyed.
 * @param othersWithKey the same with the key, which release 0.4.0 stored in its place
 * @param cited its {@link Citations}
 */
record RowPlace(BigDecimal order, int others, int othersWithKey, List<String> cited) {
  private static final Pattern BLOB =
      Pattern.compile(
          "(-?[0-9]{1,18}(?:\\.[0-9]{1,8192})?) ([0-9a-f]{8}) -?[0-9]{1,18}(?: mended)?(?:\\n#((?s:.*)))?");

  /** It says how far the work on a row has come, and nothing of which load that is. */
  private static final Pattern TICK =
      Pattern.compile("(?i)yes|no|true|false|ok|done|checked|x|[^\\p{L}\\p{N}]++");

  static final int NO_OTHER_CELLS = hashOf(List.of());

  /**
   * A named row has no place, but cites its earlier names, which a driver's form may still have. An
   * issue cites its other cells too.
   */
  static RowPlace citing(List<String> names) {
    return new RowPlace(
        BigDecimal.ZERO, 0, 0, names.subList(0, Math.min(names.size(), Citations.MAX_IN_A_ROW)));
  }

  /** Null for any other blob. */
  static @Nullable RowPlace decode(byte[] blob) {
    Matcher form = BLOB.matcher(new String(blob, UTF_8));
    if (!form.matches()) {
      return null;
    }
    int hash = HexFormat.fromHexDigits(form.group(2));
    String cited = form.group(3);
    List<String> cells =
        cited == null ? List.of() : List.of(cited.split("\n#", Citations.MAX_IN_A_ROW));
    return new RowPlace(new BigDecimal(form.group(1)), hash, hash, cells);
  }

  /** Units of release 0.4.0 expect the row's time in it. */
  byte[] encode(long rowMillis) {
    String start =
        order.toPlainString() + " " + HexFormat.of().toHexDigits(others) + " " + rowMillis;
    return Citations.blob(start.getBytes(UTF_8), cited);
  }

  boolean isStoredAs(@Nullable RowPlace other) {
    return other != null
        && order.compareTo(other.order) == 0
        && others == other.others
        && cited.equals(other.cited);
  }

  /** Hubs tell two units' equal loads apart only by what they cite. */
  static List<String> citationOf(List<String> otherCells) {
    List<String> telling = otherCells.stream().filter(TICK.asMatchPredicate().negate()).toList();
    return telling.isEmpty()
        ? List.of()
        : List.of("~" + HexFormat.of().toHexDigits(hashOf(telling)));
  }

  /** Those of its citations that stand for a load's number. */
  List<String> waybills() {
    return cited.stream().filter(cell -> !cell.startsWith("~")).toList();
  }

  /** As a protected kind stores it. */
  RowPlace hidden(IntUnaryOperator change) {
    return new RowPlace(
        order, change.applyAsInt(others), change.applyAsInt(othersWithKey), List.of());
  }

  RowPlace at(BigDecimal other) {
    return new RowPlace(other, others, othersWithKey, cited);
  }

  static int hashOf(List<String> cells) {
    return (int) Hash.of(new Encoder().list(cells, (cell, out) -> out.text(cell))).w0();
  }
}
