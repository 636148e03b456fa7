package muster.client.sheet;

import java.util.HexFormat;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;

/**
 * Stands for a file's rows, in whatever order they come. Imports of 0.1 to 0.3 are known by these
 * hashes, so they must not change.
 *
 * @param cells covers the file alone, whatever is made of it
 * @param rows covers the records, and the other cells too, which tell two days' equal deliveries
 *     apart
 */
record Fingerprint(Hash cells, Hash rows) {
  static final Fingerprint NONE = new Fingerprint(Hash.ZERO, Hash.ZERO);

  static Fingerprint of(FieldRecord record, String rowJson) {
    return new Fingerprint(
        Hash.of(new Encoder().text(rowJson)),
        Hash.of(new Encoder().hash(record.leafHash()).text(rowJson)));
  }

  Fingerprint with(Fingerprint more) {
    return new Fingerprint(sum(cells, more.cells), sum(rows, more.rows));
  }

  /** The digits with which the id of an import of these rows in version 1 records starts. */
  String content() {
    return digits(new Encoder().hash(rows).text(""));
  }

  /** Sixteen hexadecimal digits of a hash. */
  static String digits(Encoder message) {
    return HexFormat.of().toHexDigits(Hash.of(message).w0());
  }

  static Hash sum(Hash a, Hash b) {
    return new Hash(a.w0() + b.w0(), a.w1() + b.w1(), a.w2() + b.w2(), a.w3() + b.w3());
  }
}
