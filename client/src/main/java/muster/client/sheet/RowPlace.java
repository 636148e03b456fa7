package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.client.table.Table.Row;
import org.jspecify.annotations.Nullable;

/**
 * What tells an added row from an equal one, if it has no name and no time. It is the row's blob.
 *
 * @param order rises through the file. An inserted row gets a fraction, so that no other changes.
 * @param others a hash of its cells but the amount. In a protected kind it is stored keyed.
 * @param sinceMillis the time of the first file that had it, with whatever amount or key
 * @param keyMended whether its key was another. It is then dated {@code sinceMillis}, so that it
 *     does not pass for a delivery that came after a count.
 */
record RowPlace(BigDecimal order, int others, long sinceMillis, boolean keyMended) {
  private static final Pattern BLOB =
      Pattern.compile(
          "(-?[0-9]{1,18}(?:\\.[0-9]{1,8192})?) ([0-9a-f]{8}) (-?[0-9]{1,18})( mended)?");

  static RowPlace of(Row row, String amountColumn, long fileMillis) {
    List<String> cells = new ArrayList<>(row.texts());
    cells.remove(row.text(amountColumn));
    cells.removeIf(String::isEmpty);
    cells.sort(null);
    return new RowPlace(BigDecimal.valueOf(row.number()), cells.hashCode(), fileMillis, false);
  }

  /** Null for any other blob. */
  static @Nullable RowPlace decode(byte[] blob) {
    Matcher form = BLOB.matcher(new String(blob, UTF_8));
    return form.matches()
        ? new RowPlace(
            new BigDecimal(form.group(1)),
            HexFormat.fromHexDigits(form.group(2)),
            Long.parseLong(form.group(3)),
            form.group(4) != null)
        : null;
  }

  byte[] encode() {
    String text =
        order.toPlainString() + " " + HexFormat.of().toHexDigits(others) + " " + sinceMillis;
    return (keyMended ? text + " mended" : text).getBytes(UTF_8);
  }

  RowPlace withOthers(int hash) {
    return new RowPlace(order, hash, sinceMillis, keyMended);
  }

  RowPlace at(BigDecimal other) {
    return new RowPlace(other, others, sinceMillis, keyMended);
  }

  RowPlace succeeding(RowPlace old, boolean otherKey) {
    return new RowPlace(order, others, old.sinceMillis, otherKey || old.keyMended);
  }
}
