package muster.client.sheet;

import java.util.stream.Stream;
import muster.api.secret.Encrypter;
import muster.client.unit.RowHashes;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import org.jspecify.annotations.Nullable;

/** The hashes by which a file's rows are known as one version of a sheet. */
final class RowVersions {
  private final ImportRequest request;
  private @Nullable Encrypter hiding;
  private Hash rowHashes = Hash.ZERO;
  private Hash outlineHashes = Hash.ZERO;
  private long citedHashes;

  RowVersions(ImportRequest request) {
    this.request = request;
  }

  /** For a protected kind. It may come after the rows. */
  void hideWith(Encrypter writers) {
    hiding = writers;
  }

  void add(TableRow row) {
    rowHashes = Fingerprint.sum(rowHashes, hashOf(row, row.value()));
    if (!row.cited().isEmpty()) {
      citedHashes += Hash.of(new Encoder().text(row.key()).text(row.cited().toString())).w0();
    }
    if (!request.hasAmounts()) {
      outlineHashes = Fingerprint.sum(outlineHashes, hashOf(row, ""));
    }
  }

  /**
   * The same for the same records, whatever their order and the file's uncited cells. With hidden
   * values its first word differs at each unit, and the others cover only what is not hidden.
   */
  Hash version() {
    if (hiding == null || request.hasAmounts()) {
      // Two units that each add an equal load, under other waybills, must not pass for agreeing.
      Hash plain = versionOf(rowHashes);
      return withFirstWord(plain, plain.w0() + (hiding == null ? citedHashes : 0));
    }
    Hash outline = versionOf(outlineHashes);
    return withFirstWord(outline, RowHashes.keyed(versionOf(rowHashes).w0(), hiding));
  }

  boolean coversCells() {
    return hiding == null && citedHashes != 0;
  }

  /**
   * The version of an import that must not pass for any other of these rows, of which the oldest
   * would count. Only its first word differs.
   */
  Hash versionOfSaving(Description saving) {
    Hash plain = version();
    Encoder marked = new Encoder().hash(plain).i64(saving.savedMillis()).i64(saving.written());
    return withFirstWord(plain, Hash.of(marked).w0());
  }

  /** Whether that import is a version of a sheet, and gives the same records. */
  boolean areThoseOf(KnownImport other) {
    if (other.old()) {
      return false;
    }
    Hash its = Hash.fromHex(other.version());
    return sameButForFirstWord(its, versionOf(rowHashes))
        || sameButForFirstWord(its, versionOfLateCopy())
        || its.equals(version())
        || its.equals(versionOfSaving(other.about()));
  }

  /** Whether a version has just these of the rows. */
  boolean isVersionOf(Hash version, Stream<TableRow> some) {
    return sameButForFirstWord(
        version,
        versionOf(some.map(row -> hashOf(row, row.value())).reduce(Hash.ZERO, Fingerprint::sum)));
  }

  /**
   * Whether that version, from any unit, differs from this in hidden values or its saving at most.
   */
  boolean hasOutlineOf(Hash other) {
    return sameButForFirstWord(version(), other);
  }

  /** The same amounts, counted after another proof, are other counts. */
  Hash basis() {
    return request.seen == null
        ? Hash.ZERO
        : Hash.of(new Encoder().list(request.seen.covers(), Entry::write));
  }

  /** What a plain import of these rows has become, if the unit has encrypted it since. */
  private Hash versionOfLateCopy() {
    Hash plain = versionOf(rowHashes);
    return hiding == null ? plain : RowHashes.keyedVersion(plain, hiding);
  }

  private static boolean sameButForFirstWord(Hash one, Hash other) {
    return one.equals(withFirstWord(other, one.w0()));
  }

  private static Hash withFirstWord(Hash hash, long first) {
    return new Hash(first, hash.w1(), hash.w2(), hash.w3());
  }

  private Hash versionOf(Hash rows) {
    return Hash.of(
        new Encoder().u8(request.opOfRows().code()).hash(Fingerprint.sum(rows, basis())));
  }

  private static Hash hashOf(TableRow row, String value) {
    return Hash.of(
        new Encoder().text(row.key()).text(value).i64(row.timeMillis()).text(row.name()));
  }
}
