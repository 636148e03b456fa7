package muster.proof.merge;

import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.OldImport;
import muster.proof.log.RecordId;

/** The hashes by which the merge finds things in its scratch tables. */
final class LookupKey {
  private LookupKey() {}

  static Hash of(RecordId id) {
    return Hash.of(new Encoder().u8(0).i64(id.unit()).varint(id.position()).hash(id.root()));
  }

  static Hash ofOriginsAt(RecordId id, boolean masked) {
    return Hash.of(new Encoder().u8(20).i64(id.unit()).varint(id.position()).bool(masked));
  }

  static Hash of(String text) {
    return Hash.of(new Encoder().u8(1).text(text));
  }

  static Hash of(long number, String text) {
    return Hash.of(new Encoder().u8(2).i64(number).text(text));
  }

  static Hash of(Series series) {
    return Hash.of(
        new Encoder().u8(3).text(series.kind()).text(series.key()).u8(series.op().code()));
  }

  static Hash of(String kind, OldImport old) {
    return Hash.of(new Encoder().u8(4).text(kind).i64(old.unit()).text(old.name()));
  }

  /** The same for texts that look alike. */
  static Hash ofFold(String text) {
    return Hash.of(new Encoder().u8(5).text(Spelling.foldName(text)));
  }

  static Hash ofSheetsLike(Series sheet) {
    return Hash.of(new Encoder().u8(6).text(sheet.kind()).text(Spelling.fold(sheet.key())));
  }

  static Hash ofKeysLike(String kind, String key) {
    return Hash.of(new Encoder().u8(9).text(Spelling.fold(kind)).text(Spelling.stemOfKey(key)));
  }

  static Hash ofTruck(String kind, String mark, boolean takes) {
    return Hash.of(new Encoder().u8(21).text(kind).text(mark).bool(takes));
  }

  /** The same for adds with one name and amount. */
  static Hash ofLoad(PlacedRecord add) {
    return Hash.of(new Encoder().u8(11).text(add.details().name()).text(add.amount().toString()));
  }

  static Hash ofLine(FormLine line) {
    return Hash.of(new Encoder().u8(10).text(line.line()));
  }

  /** The same for the records of one fact in a series. */
  static Hash ofFact(PlacedRecord held) {
    return held.details().name().isEmpty() ? of(held.identity()) : of(held.details().name());
  }
}
