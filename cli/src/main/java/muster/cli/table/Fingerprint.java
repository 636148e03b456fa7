package muster.cli.table;

import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;

/**
 * Stands for a file's rows, in whatever order they come.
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

  private static Hash sum(Hash a, Hash b) {
    return new Hash(a.w0() + b.w0(), a.w1() + b.w1(), a.w2() + b.w2(), a.w3() + b.w3());
  }
}
