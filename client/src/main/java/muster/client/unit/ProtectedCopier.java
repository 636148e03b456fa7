package muster.client.unit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.api.secret.Encrypter;
import muster.api.secret.Exposure;
import muster.client.outbox.CarriedLog;
import muster.client.outbox.Copier;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.ReplacedIds;
import muster.io.disk.Disk;
import muster.proof.codec.Encoder;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.RecordId;
import muster.proof.log.SheetVersion;
import muster.proof.roster.Roster;

/**
 * Copies the records of one log, in order, so that no copy has a hash of what the roster now hides.
 * An id is a hash of all earlier records too. So from the first such record that has not left the
 * unit, every origin is masked. Not thread-safe.
 */
public final class ProtectedCopier {
  private final Copier copier = new Copier();
  private final Disk outbox;
  private final SigningKey logKey;
  private final Encrypter writer;
  private final Roster roster;
  private final RowHashes hashes;
  private final OldSheetNames names;
  private final ReplacedIds replaced;

  /** By position, what takes the place of a decision and of its parts. */
  private final Map<Long, FieldRecord> signedAgain = new HashMap<>();

  private long maskedFrom = Long.MAX_VALUE;

  /**
   * @param from the position in that outbox of the first record to be copied
   * @param givenOut how many of its records have left it as they are
   * @param logKey the key that signed its decisions
   */
  public ProtectedCopier(
      Disk outbox, long from, long givenOut, SigningKey key, SigningKey logKey, Roster roster)
      throws IOException {
    this.outbox = outbox;
    this.logKey = logKey;
    this.roster = roster;
    writer = new Encrypter(key);
    hashes = new RowHashes(outbox, from, key, roster);
    names = new OldSheetNames(outbox, Math.max(from, givenOut), writer, roster);
    replaced = ReplacedIds.read(outbox);
    if (!roster.protections().isEmpty()) {
      // The first such record may be one that a carry leaves out.
      KeptRecords.visit(
          outbox,
          givenOut,
          Long.MAX_VALUE,
          (record, position) -> {
            if (position < maskedFrom
                && (Protector.isExposed(record, key, roster, List.of()) || hashes.areIn(record))) {
              maskedFrom = position;
            }
          });
    }
  }

  /** The old outbox's table, with all that has been masked since. */
  public ReplacedIds replaced() {
    return replaced;
  }

  public FieldRecord copy(CarriedLog.Original original) {
    return copy(original.record(), original.id());
  }

  /** The copy has yet to be encrypted. */
  FieldRecord copy(FieldRecord record, RecordId id) {
    if (id.position() < maskedFrom) {
      return hashes.hideIn(copier.copy(record, id));
    }
    FieldRecord copy = copier.copy(withIdsInProofMasked(record, id.position()), id);
    RecordId origin = Objects.requireNonNull(copy.details().origin());
    RecordId masked = origin.isMasked() ? origin : mask(origin, names.applyTo(copy), writer);
    replaced.add(id, masked);
    if (!origin.isMasked() && !origin.equals(id)) {
      replaced.add(origin, masked);
    }
    copy = replaced.applyTo(copy.with(copy.details().withOrigin(masked)));
    if (Exposure.showsHashesOfRows(roster, copy)) {
      SheetVersion plain = Objects.requireNonNull(copy.details().sheet());
      copy = hashes.hideWholeFileIn(copy);
      replaced.add(plain.version(), Objects.requireNonNull(copy.details().sheet()).version());
    }
    return names.applyTo(hashes.hideIn(copy));
  }

  private FieldRecord withIdsInProofMasked(FieldRecord record, long position) {
    long next = position;
    for (FieldRecord masked :
        QueuedDecisions.maskIds(record, count -> after(position, count), logKey, roster, writer)) {
      signedAgain.put(next++, masked);
    }
    return Objects.requireNonNullElse(signedAgain.remove(position), record);
  }

  private List<FieldRecord> after(long position, int count) {
    List<FieldRecord> found = new ArrayList<>();
    try {
      KeptRecords.visit(outbox, position + 1, position + 1 + count, (one, _) -> found.add(one));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return found;
  }

  /** The same at every copy of the unit, so that the copies which two of them make count once. */
  static RecordId mask(RecordId id, FieldRecord record, Encrypter writer) {
    Encoder secret = new Encoder().text("").text("origin");
    id.write(secret);
    return MaskedOrigin.of(id, record, writer.tag(secret.u8(0)), writer.tag(secret.u8(1)));
  }
}
