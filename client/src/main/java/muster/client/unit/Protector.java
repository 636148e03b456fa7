package muster.client.unit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.proof.log.RecordRole.FIRST_VERSION;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import muster.api.secret.Encrypter;
import muster.api.secret.Exposure;
import muster.client.attach.StagedFiles;
import muster.client.input.RecordVersions;
import muster.client.input.RefusedException;
import muster.client.outbox.Outbox;
import muster.client.outbox.OutboxInspector;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordProtection;
import muster.proof.log.RecordRole;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ProtectKind;
import org.jspecify.annotations.Nullable;

/** Gives the records of one append the protection that the roster asks for. Not thread-safe. */
final class Protector {
  /** Tells a copy's file that was lost at this unit from one that is gone because it was sent. */
  interface LostFiles {
    boolean has(Attachment file) throws IOException;
  }

  private final SigningKey key;

  /** Records from this position on are being replaced, and their digests are never sent. */
  private final long replacedFrom;

  private final Outbox outbox;
  private final StagedFiles staged;
  private final LostFiles lost;

  /** Asked anew for each record, since the roster may move during an append. */
  private final Supplier<List<Roster>> otherBranches;

  private final List<StagedFiles.Staged> claimed = new ArrayList<>();
  private @Nullable Encrypter encrypter;

  Protector(
      SigningKey key,
      long replacedFrom,
      Outbox outbox,
      StagedFiles staged,
      LostFiles lost,
      Supplier<List<Roster>> otherBranches) {
    this.otherBranches = otherBranches;
    this.key = key;
    this.replacedFrom = replacedFrom;
    this.outbox = outbox;
    this.staged = staged;
    this.lost = lost;
  }

  /** A new record that an order to erase covers is refused. A {@code carried} one loses its key. */
  FieldRecord protect(FieldRecord record, Roster roster, boolean carried) {
    requireNoStricterBranch(record.kind(), roster);
    FieldRecord ready = encryptIfAsked(record, roster);
    return ready.isProtected() ? unlessErased(ready, roster.erasures(), carried) : ready;
  }

  /** Whether a queued record shows more than some branch of the roster now allows. */
  static boolean isExposed(
      FieldRecord record, SigningKey key, Roster roster, List<Roster> otherBranches) {
    return showsMoreThan(roster, record)
        || Exposure.showsHiddenField(roster, record)
        || Exposure.ruleSinceDrop(roster, record) != null
        || Exposure.showsHashesOfRows(roster, record)
        || Exposure.showsCells(roster, record)
        || !QueuedDecisions.rulesLackedBy(record, key, roster).isEmpty()
        || (!otherBranches.isEmpty()
            && otherBranches.stream()
                .anyMatch(branch ->
                    showsMoreThan(branch, record)
                        || undoneSealOf(record, branch, roster) != null
                        || QueuedDecisions.rulesLackedBy(record, key, branch).stream()
                            .anyMatch(rule -> isStricter(branch, roster, rule.kind()))
                        || ((Exposure.showsHiddenField(branch, record)
                                || Exposure.ruleSinceDrop(branch, record) != null
                                || Exposure.showsHashesOfRows(branch, record))
                            && isStricter(branch, roster, record.kind()))));
  }

  /**
   * The kind to whose key it is sealed, if a change of the authority's keys has undone that seal. A
   * replaced key may open it, and the roster has no key yet for a further seal.
   */
  private static @Nullable String undoneSealOf(FieldRecord record, Roster branch, Roster roster) {
    RecordProtection has = record.details().protection();
    RecordProtection.Sealing sealing =
        has == null || record.recordKey() == null ? null : has.sealing();
    return branch.protectionChanges().stream()
        .filter(change ->
            sealing != null && change.key() != null && change.key().id() == sealing.keyId())
        .map(ProtectKind::kind)
        .filter(kind -> roster.setsAside(branch) && isStricter(branch, roster, kind))
        .findAny()
        .orElse(null);
  }

  private static boolean showsMoreThan(Roster roster, FieldRecord record) {
    return record.isProtected()
        ? Exposure.lacksSeal(roster, record)
        : roster.protectionLackedBy(record) != null && !mustStayPlain(record);
  }

  /** The merge reads the blob of an amount that was imported in version 1, to find its repeats. */
  private static boolean mustStayPlain(FieldRecord record) {
    return record.op() == Op.ADD && RecordVersions.isOfOldImport(record);
  }

  /**
   * For the copy that takes the place of a queued record.
   *
   * @throws MalformedException if it has no room for a further seal
   */
  FieldRecord protectCopy(FieldRecord copy, Roster roster) {
    if (!isExposed(copy, key, roster, otherBranches.get())) {
      return copy;
    }
    encrypter = encrypter == null ? new Encrypter(key) : encrypter;
    FieldRecord ready = protect(protectIfDecision(copy, roster, encrypter), roster, true);
    if (Exposure.showsHiddenField(roster, ready)) {
      ready = Encrypter.hideFields(ready, Objects.requireNonNull(roster.protection(ready.kind())));
    }
    ProtectKind sinceDrop = Exposure.ruleSinceDrop(roster, ready);
    if (sinceDrop != null) {
      return encrypter.sealAgain(ready, Objects.requireNonNull(sinceDrop.key()));
    }
    return ready.isProtected() && showsMoreThan(roster, ready)
        ? sealToFit(ready, roster, encrypter)
        : ready;
  }

  private FieldRecord sealToFit(FieldRecord erasable, Roster roster, Encrypter with) {
    ProtectKind rule = Objects.requireNonNull(roster.protection(erasable.kind()));
    try {
      return with.seal(erasable, rule);
    } catch (MalformedException tooLarge) {
      return erasable.details().attachments().isEmpty()
          ? encryptIfAsked(Encrypter.opened(erasable), roster)
          : with.seal(erasable, withNothingClear(rule));
    }
  }

  private static ProtectKind withNothingClear(ProtectKind rule) {
    return new ProtectKind(rule.kind(), List.of(), rule.key(), rule.readers(), List.of());
  }

  private FieldRecord protectIfDecision(FieldRecord copy, Roster roster, Encrypter with) {
    for (Roster branch : otherBranches.get()) {
      QueuedDecisions.rulesLackedBy(copy, key, branch)
          .forEach(rule -> requireNoStricterBranch(rule.kind(), roster));
      Stream.ofNullable(undoneSealOf(copy, branch, roster))
          .forEach(kind -> requireNoStricterBranch(kind, roster));
    }
    return QueuedDecisions.protect(copy, key, roster, with);
  }

  private void requireNoStricterBranch(String kind, Roster roster) {
    for (Roster branch : otherBranches.get()) {
      if (isStricter(branch, roster, kind)) {
        throw new RefusedException(
            "%s, and a branch that this unit does not follow protects %s more."
                .formatted(
                    roster.setsAside(branch)
                        ? "The authority's keys have changed"
                        : "The roster is forked",
                    kind),
            "Nothing was written. Write it again once the authority has run `muster roster resolve-fork`, with `--seen UNITDIR/other-branches`.");
      }
    }
  }

  private static boolean isStricter(Roster branch, Roster roster, String kind) {
    ProtectKind theirs = branch.protection(kind);
    ProtectKind ours = roster.protection(kind);
    return theirs != null
        && !roster.protectionChanges().contains(theirs)
        && (ours == null || hidesMore(theirs, ours));
  }

  private static boolean hidesMore(ProtectKind one, ProtectKind other) {
    return !one.clear().containsAll(other.clear())
        || (one.key() != null
            && (other.key() == null || !one.readers().containsAll(other.readers())));
  }

  private FieldRecord encryptIfAsked(FieldRecord record, Roster roster) {
    ProtectKind rule = roster.protectionLackedBy(record);
    if (rule == null || (isCopy(record) && mustStayPlain(record))) {
      return record;
    }
    try {
      return isCopy(record) ? encryptToFit(record, rule) : encrypt(record, rule);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (MalformedException e) {
      throw new RefusedException(
          "The record for %s:%s cannot be encrypted, since %s with its encryption."
              .formatted(record.kind(), record.key(), e.getMessage()),
          "Nothing was written, and this kind is never written in the clear. Send large data as an attachment.");
    }
  }

  /**
   * A copy's writer was told that it is queued, so it cannot be refused, and every later record
   * waits for it. If it is too large, it gives up its clear fields, which it would have twice. If
   * that is not enough, the larger of its blob and its value becomes its last attachment.
   */
  private FieldRecord encryptToFit(FieldRecord copy, ProtectKind rule) throws IOException {
    int claimedBefore = claimed.size();
    try {
      return encrypt(copy, rule);
    } catch (MalformedException tooLarge) {
      while (claimed.size() > claimedBefore) {
        staged.release(claimed.removeLast());
      }
    }
    if (!rule.clear().isEmpty()) {
      return encryptToFit(copy, withNothingClear(rule));
    }
    boolean ofBlob = copy.blobLength() >= copy.value().length;
    List<Attachment> files = new ArrayList<>(copy.details().attachments());
    files.add(
        staged.add(
            new ByteArrayInputStream(ofBlob ? copy.blob() : copy.value()),
            ofBlob ? null : "application/json"));
    FieldRecord rest = ofBlob ? copy.withBlob(new byte[0]) : copy.withValue("{}".getBytes(UTF_8));
    // The role of a first version's copy allows no attachment.
    RecordRole role = copy.details().role();
    Details details = copy.details().withRole(role == FIRST_VERSION ? RecordRole.PLAIN : role);
    return encrypt(rest.with(details.withAttachments(files)), rule);
  }

  /** For an append that wrote nothing. Its files stay, for another try. */
  void undo() {
    claimed.forEach(staged::release);
  }

  /** No hub would take a record that lacks its key, nor any that came after it. */
  private static FieldRecord unlessErased(FieldRecord record, Erasures orders, boolean carried) {
    if (orders.isWithheld(record)) {
      throw new RefusedException(
          "A protected record of %s lacks its key, and this unit knows of no order that erases it."
              .formatted(record.kind()),
          "Nothing was written. If it has been erased, let the unit reach a hub first.");
    }
    if (!carried && !isCopy(record) && orders.covers(record)) {
      throw new RefusedException(
          orders.hasExpired(record.kind(), record.timeMillis())
              ? "The record for %s:%s is dated before that kind's expiry, so nobody could read it."
                  .formatted(record.kind(), record.key())
              : "The authority has erased %s:%s for good, so nobody could read this record."
                  .formatted(record.kind(), record.key()),
          "Nothing was written. Leave it out, or report it afresh under another key.");
    }
    return orders.covers(record) ? record.withRecordKey(null) : record;
  }

  private FieldRecord encrypt(FieldRecord record, ProtectKind rule) throws IOException {
    encrypter = encrypter == null ? new Encrypter(key) : encrypter;
    List<StagedFiles.Staged> files = new ArrayList<>();
    List<Attachment> sent = new ArrayList<>();
    for (Attachment file : record.details().attachments()) {
      if (isCopy(record) && file.size() == 0) {
        // Its ciphertext would have the same hash, and so could get no note of its own.
        sent.add(file);
      } else if (isCopy(record) && !staged.canClaim(file)) {
        if (lost.has(file)) {
          files.add(staged.standInFor(file));
        } else {
          sent.add(file);
        }
      } else {
        boolean mayBeRetried = !record.requestId().isEmpty();
        int index = files.size() + sent.size();
        files.add(staged.claim(file, mayBeRetried ? encrypter.fileKey(record, index) : null));
        claimed.add(files.getLast());
      }
    }
    return encrypter.encrypt(
        record,
        rule,
        Stream.concat(files.stream().map(StagedFiles.Staged::stored), sent.stream()).toList(),
        files.stream().map(StagedFiles.Staged::hidden).toList(),
        firstDigest(record));
  }

  private @Nullable Long firstDigest(FieldRecord record) throws IOException {
    OutboxInspector.FirstUse first =
        record.requestId().isEmpty() ? null : outbox.firstUse(record.requestId());
    return first == null || first.position() >= replacedFrom ? null : first.digest();
  }

  private static boolean isCopy(FieldRecord record) {
    return record.details().origin() != null;
  }
}
