package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.client.table.Table.Row;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * What tells an added row from an equal one, if it has no name and no time. It is the row's blob.
 *
 * @param order rises through the file. An inserted row gets a fraction, so that no other changes.
 * @param others a hash of its cells but the amount and the key. In a protected kind it is stored
 *     keyed.
 * @param othersWithKey the same with the key, which release 0.4.0 stored in its place
 */
record RowPlace(BigDecimal order, int others, int othersWithKey) {
  private static final Pattern BLOB =
      Pattern.compile(
          "(-?[0-9]{1,18}(?:\\.[0-9]{1,8192})?) ([0-9a-f]{8}) -?[0-9]{1,18}(?: mended)?");

  static RowPlace of(Row row, String amountColumn, List<String> keyCells) {
    List<String> cells = new ArrayList<>(row.texts());
    cells.remove(row.text(amountColumn));
    cells.removeIf(String::isEmpty);
    cells.sort(null);
    int withKey = cells.hashCode();
    keyCells.forEach(cells::remove);
    Hash others = Hash.of(new Encoder().list(cells, (cell, out) -> out.text(cell)));
    return new RowPlace(BigDecimal.valueOf(row.number()), (int) others.w0(), withKey);
  }

  /** Null for any other blob. */
  static @Nullable RowPlace decode(byte[] blob) {
    Matcher form = BLOB.matcher(new String(blob, UTF_8));
    if (!form.matches()) {
      return null;
    }
    int hash = HexFormat.fromHexDigits(form.group(2));
    return new RowPlace(new BigDecimal(form.group(1)), hash, hash);
  }

  /** Units of release 0.4.0 expect the row's time in it. */
  byte[] encode(long rowMillis) {
    return (order.toPlainString() + " " + HexFormat.of().toHexDigits(others) + " " + rowMillis)
        .getBytes(UTF_8);
  }

  RowPlace withHashes(IntUnaryOperator change) {
    return new RowPlace(order, change.applyAsInt(others), change.applyAsInt(othersWithKey));
  }

  RowPlace at(BigDecimal other) {
    return new RowPlace(other, others, othersWithKey);
  }
}
