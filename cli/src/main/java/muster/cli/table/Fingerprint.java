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

  Fingerprint with(FieldRecord record, String rowJson) {
    Hash row = Hash.of(new Encoder().hash(record.leafHash()).text(rowJson));
    return new Fingerprint(sum(cells, Hash.of(new Encoder().text(rowJson))), sum(rows, row));
  }

  private static Hash sum(Hash a, Hash b) {
    return new Hash(a.w0() + b.w0(), a.w1() + b.w1(), a.w2() + b.w2(), a.w3() + b.w3());
  }
}
