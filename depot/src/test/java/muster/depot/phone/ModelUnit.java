package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import muster.api.secret.Encrypter;
import muster.client.outbox.Lineage;
import muster.client.unit.Likeness;
import muster.client.unit.LogVisitor;
import muster.client.unit.WriteOutcome;
import muster.client.unit.WriteState;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Attachment;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Retries;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.ProtectKind;
import muster.proof.tree.Peaks;

/** A unit's log and its hubs, in memory, with a link that a test turns on and off. */
final class ModelUnit implements PhoneLog {
  enum Link {
    DOWN,
    RECORDS_ONLY,
    UP
  }

  /** A record as the gateway gave it, and as the log has it. */
  record Logged(FieldRecord plain, FieldRecord stored, RecordId id, Peaks after) {
    RecordId identity() {
      return Objects.requireNonNullElse(plain.details().origin(), id);
    }
  }

  record FileOf(long position, Hash plain) {}

  record Backup(int size, Set<FileOf> unsent) {}

  final List<Logged> log = new ArrayList<>();
  final List<Logged> otherBranch = new ArrayList<>();
  Link link = Link.UP;
  boolean crashesAfterAppend;
  boolean isFull;

  private final long id;
  private final Roster roster;
  private final Encrypter encrypter = new Encrypter(SigningKey.fromSeed(new byte[32]));
  private final Set<FileOf> atHubs = new HashSet<>();
  private final Set<FileOf> unsent = new HashSet<>();
  private int saved;

  ModelUnit(long id, Roster roster) {
    this.id = id;
    this.roster = roster;
  }

  @Override
  public long id() {
    return id;
  }

  @Override
  public void requireRestoreDone() {}

  @Override
  public long endOfOtherCopies() {
    return otherBranch.isEmpty() ? 0 : otherBranch.getLast().after.size();
  }

  @Override
  public boolean readOtherBranches(LogVisitor visitor) throws IOException {
    if (link == Link.DOWN) {
      return false;
    }
    for (Logged each : otherBranch) {
      visitor.record(each.stored, each.id);
    }
    return true;
  }

  @Override
  public Roster roster() {
    return roster;
  }

  @Override
  public void awaitHubs() {}

  @Override
  public Lineage place(Entry entry) {
    if (entry.size() > log.size()) {
      return Lineage.BEYOND_END;
    }
    return at(entry.size() - 1).id.root().equals(entry.root()) ? Lineage.ON_LOG : Lineage.OFF_LOG;
  }

  @Override
  public void follow(long from, LogVisitor visitor) throws IOException {
    for (Logged each : log.subList((int) from, log.size())) {
      visitor.record(each.stored, each.id);
    }
  }

  @Override
  public Likeness likeness(FieldRecord record) {
    return log.stream()
        .filter(each -> each.plain.requestId().equals(record.requestId()))
        .map(each -> Retries.digest(each.plain) == Retries.digest(record))
        .map(isSame -> isSame ? Likeness.SAME : Likeness.DIFFERENT)
        .findFirst()
        .orElse(Likeness.UNKNOWN);
  }

  @Override
  public boolean isDenied(long position) {
    return false;
  }

  @Override
  public void append(
      List<FieldRecord> records, Map<Attachment, ServedFile.Content> files, Runnable lastCheck)
      throws IOException {
    if (isFull) {
      throw new IOException("No space left on device");
    }
    lastCheck.run();
    for (FieldRecord record : records) {
      assertThat(likeness(record)).as("a used id").isEqualTo(Likeness.UNKNOWN);
      assertThat(files.keySet().containsAll(record.details().attachments())).isTrue();
      append(record);
      filesAt(log.size() - 1).forEach(unsent::add);
    }
    if (crashesAfterAppend) {
      throw new IOException("The unit has crashed.");
    }
  }

  void append(FieldRecord record) {
    ProtectKind rule = roster.protection(record.kind());
    List<Attachment> ciphertexts =
        record.details().attachments().stream()
            .map(file -> Hash.of((file.hash() + "@" + log.size()).getBytes(UTF_8)))
            .map(hash -> new Attachment(hash, 1, Attachment.UNKNOWN_TYPE))
            .toList();
    FieldRecord stored =
        rule == null ? record : encrypter.encrypt(record, rule, ciphertexts, List.of(), null);
    append(record, stored);
  }

  /** Revokes it, and keeps that many of its records. */
  FieldRecord revocation(int kept) {
    return new RosterChange.Revoke(Entry.of(id, kept == 0 ? Peaks.EMPTY : at(kept - 1).after))
        .toRecord(0);
  }

  /** Starts its log with copies of all but those that the old unit keeps. */
  void carryFrom(ModelUnit old, int kept) {
    for (Logged each : old.log.subList(kept, old.log.size())) {
      append(each.plain.copyOf(each.id), each.stored.copyOf(each.id));
    }
    old.atHubs.forEach(file -> atHubs.add(new FileOf(file.position - kept, file.plain)));
    old.unsent.forEach(file -> unsent.add(new FileOf(file.position - kept, file.plain)));
    saveRecords();
  }

  private void append(FieldRecord plain, FieldRecord stored) {
    Peaks after = peaks().append(stored.leafHash());
    log.add(new Logged(plain, stored, new RecordId(id, log.size(), after.root()), after));
  }

  @Override
  public void makeRoom() {
    isFull = false;
  }

  @Override
  public boolean attachAgain(long position, ServedFile.Content file) throws IOException {
    try (InputStream in = file.open()) {
      FileOf given = new FileOf(position, Hash.of(in.readAllBytes()));
      assertThat(at(position).stored.isProtected()).isFalse();
      assertThat(filesAt(position)).contains(given);
      unsent.add(given);
      return true;
    }
  }

  @Override
  public WriteOutcome awaitOutcome(Collection<Long> positions, Duration timeout) {
    if (link != Link.DOWN) {
      saveRecords();
    }
    if (link == Link.UP) {
      atHubs.addAll(unsent);
      unsent.clear();
    }
    List<FileOf> lacked =
        positions.stream().flatMap(this::filesAt).filter(file -> !atHubs.contains(file)).toList();
    List<Long> lost =
        lacked.stream().filter(file -> !unsent.contains(file)).map(FileOf::position).toList();
    if (positions.stream().anyMatch(position -> position >= saved)) {
      return new WriteOutcome(WriteState.UNSAVED, lost);
    }
    WriteState ofLacked = lost.isEmpty() ? WriteState.FILES_UNSAVED : WriteState.FILES_LOST;
    return new WriteOutcome(lacked.isEmpty() ? WriteState.SAVED : ofLacked, lost);
  }

  void saveRecords() {
    saved = log.size();
  }

  List<Logged> saved() {
    return log.subList(0, saved);
  }

  boolean canFetch(long position, Hash plain) {
    return atHubs.contains(new FileOf(position, plain));
  }

  Backup backUp() {
    return new Backup(log.size(), Set.copyOf(unsent));
  }

  /** It then moves up to the end of its saved log. */
  void restore(Backup backup) {
    log.subList(Math.max(saved, backup.size), log.size()).clear();
    unsent.clear();
    unsent.addAll(backup.unsent);
  }

  private Peaks peaks() {
    return log.isEmpty() ? Peaks.EMPTY : log.getLast().after;
  }

  private Logged at(long position) {
    return log.get((int) position);
  }

  private Stream<FileOf> filesAt(long position) {
    return at(position).plain.details().attachments().stream()
        .map(file -> new FileOf(position, file.hash()));
  }
}
