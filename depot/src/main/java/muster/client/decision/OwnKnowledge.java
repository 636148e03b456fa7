package muster.client.decision;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.Lineage;
import muster.client.outbox.LogMovedException;
import muster.client.outbox.Outbox;
import muster.client.outbox.OutboxInspector;
import muster.client.read.ApiException;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.unit.LogUnreadException;
import muster.client.unit.UnitFolder;
import muster.proof.check.CheckedProof;
import muster.proof.check.Trust;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * What a unit knew before it read some keys, and so what the read must have: its roster, its saved
 * records, and each queued record that bears on those keys. It also keeps the write that follows
 * from passing over a record that came meanwhile.
 */
public final class OwnKnowledge {
  static final Duration READ_AGAIN = Duration.ofMillis(200);

  /** A unit may write so fast that its log is never still between a look and an append. */
  private static final int MAX_CONDITIONAL_APPENDS = 8;

  private final UnitFolder folder;
  private final OwnLog log;
  private final List<Keys> keys;
  private final Entry end;
  private final long saved;

  /** How many first records of the log the read must have. */
  private long needed;

  /** The records that a read has shown. One on any key may supersede them. */
  private final Set<RecordId> shown = new HashSet<>();

  /** Whether a read has shown a sum, which does not name its additions, counts or sheets. */
  private boolean showsSum;

  /** Records that queued ones supersede, and that the outbox shows to be on other keys. */
  private final Set<RecordId> elsewhere = new HashSet<>();

  private final Map<Entry, Lineage> places = new HashMap<>();

  /** One attempt at a read. */
  public interface Read<T> {
    T with(ReadOptions options) throws IOException;
  }

  /** The read lacks records that are queued, and that may reach the hub at any moment. */
  public static final class QueuedRecordsMissing extends IOException {
    QueuedRecordsMissing(String message) {
      super(message);
    }
  }

  public OwnKnowledge(OwnLog log, List<Keys> keys) throws IOException {
    this.log = log;
    this.keys = List.copyOf(keys);
    this.end = log.end();
    this.folder = log.folder();
    this.saved = Math.min(OutboxInspector.peek(folder.disk(), end.unit()).saved(), end.size());
    this.needed = pastLast(this::bearsOn, saved, end.size());
  }

  public UnitFolder folder() {
    return folder;
  }

  OwnLog log() {
    return log;
  }

  Occasion now() {
    return new Occasion(Occasion.LATEST_VERSION, log.nowMillis());
  }

  /** Whether a record could change what one of the keys says, or whether it is in doubt. */
  public boolean bearsOn(FieldRecord record) {
    return isOnKeys(record)
        || record.supersedes().stream()
            .anyMatch(
                id -> shown.contains(id) || (mayEndUnshown(record) && !elsewhere.contains(id)));
  }

  private boolean isOnKeys(FieldRecord record) {
    Series series = Series.of(record);
    return keys.stream()
        .anyMatch(key ->
            key.contains(series)
                || key.resembles(series)
                || (record.op() == Op.SHEET && key.kind().equals(record.kind())));
  }

  /** No answer names the sheet records on which it rests. */
  private boolean mayEndUnshown(FieldRecord record) {
    return showsSum || (record.op() == Op.SHEET && !shown.isEmpty());
  }

  /** Takes a read's answers, before its proof is judged. */
  public void noteShown(Stream<Answer> answers) throws IOException {
    List<Result> rows = answers.flatMap(answer -> answer.results().stream()).toList();
    boolean firstSum = !showsSum && rows.stream().anyMatch(Result.Sum.class::isInstance);
    showsSum |= firstSum;
    if (shown.addAll(rows.stream().flatMap(Result::ids).toList()) || firstSum) {
      placeSuperseded();
      needed = pastLast(this::bearsOn, needed, end.size());
    }
  }

  private void placeSuperseded() throws IOException {
    Set<RecordId> own = new HashSet<>();
    KeptRecords.visit(
        folder.disk(),
        needed,
        end.size(),
        (record, _) ->
            record.supersedes().stream()
                .filter(id -> id.unit() == end.unit() && mayEndUnshown(record))
                .forEach(own::add));
    if (!elsewhere.containsAll(own)) {
      KeptRecords.walk(
          folder.disk(),
          end.unit(),
          end.size(),
          (record, id) -> {
            if (own.contains(id) && !isOnKeys(record)) {
              elsewhere.add(id);
            }
          });
    }
  }

  /** Whether a record that bears on the keys is not known to be saved. */
  boolean awaitsQueued() {
    return needed > saved;
  }

  /** Whether the outbox knows of a record with this request id. */
  boolean hasUsed(String requestId) throws IOException {
    OutboxInspector.FirstUse use = OutboxInspector.firstUse(folder.disk(), requestId);
    return use != null && use.position() < end.size();
  }

  /** Visits those that the outbox still has of the log's last records. */
  void visitLast(int count, KeptRecords.Visitor visitor) throws IOException {
    long from = Math.max(0, end.size() - count);
    KeptRecords.visit(folder.disk(), from, end.size(), visitor);
  }

  /**
   * Reads as of now, for up to {@code fresh}. A hub waits for a size, which another branch may have
   * reached, so a read that throws {@link QueuedRecordsMissing} is made again. So is one whose
   * proof a busy hub has dropped between two of its questions.
   */
  public <T> T read(Duration fresh, Read<T> read) throws IOException {
    long startNanos = System.nanoTime();
    for (Duration left = fresh; ; ) {
      ReadOptions options = ReadOptions.RECENT.withFresh(left);
      try {
        return read.with(needed > saved ? options.covering(folder.self().name(), needed) : options);
      } catch (QueuedRecordsMissing | ApiException e) {
        boolean passes =
            !(e instanceof ApiException refusal)
                || refusal.httpStatus() == HttpURLConnection.HTTP_GONE;
        left = fresh.minus(READ_AGAIN).minusNanos(System.nanoTime() - startNanos);
        if (!passes || !left.isPositive()) {
          throw e;
        }
        LockSupport.parkNanos(READ_AGAIN.toNanos());
      }
    }
  }

  /** Throws, with the reason, unless a complete proof will do. */
  public void require(CheckedProof proof) throws IOException {
    requireRoster(proof);
    requireOwnRecords(proof.logOf(end.unit()));
  }

  /**
   * As {@link #require}, but the proof may lack queued records, and those that bear on the keys are
   * returned. Null if they cannot all be had, or are too many.
   */
  @Nullable LaterRecords requireSaved(CheckedProof proof) throws IOException {
    try {
      require(proof);
      return LaterRecords.NONE;
    } catch (QueuedRecordsMissing _) {
      List<Entry> own = proof.logOf(end.unit()).entries();
      Entry held = own.getFirst();
      boolean behind =
          own.size() == 1
              && held.size() >= saved
              && (held.size() == 0 || log.place(held) == Lineage.ON_LOG);
      return behind ? bearingFrom(held.size()) : null;
    }
  }

  private @Nullable LaterRecords bearingFrom(long from) throws IOException {
    List<LaterRecords.Later> found = new ArrayList<>();
    long[] bytes = {0};
    long[] seen = {0};
    KeptRecords.walk(
        folder.disk(),
        end.unit(),
        needed,
        (record, id) -> {
          if (id.position() >= from) {
            seen[0]++;
            if (bearsOn(record) && (bytes[0] += record.encodedSize()) <= LaterRecords.MAX_BYTES) {
              found.add(new LaterRecords.Later(id, record));
            }
          }
        });
    return seen[0] == needed - from && bytes[0] <= LaterRecords.MAX_BYTES
        ? new LaterRecords(found)
        : null;
  }

  private void requireRoster(CheckedProof proof) throws IOException {
    String stale = new Trust(folder.roster().cluster(), folder.roster().entry()).objection(proof);
    if (stale != null) {
      throw new IOException(knowsMore(stale));
    }
    UnitInfo self = proof.roster().unit(end.unit());
    if (self == null || self.revoked()) {
      throw new IOException(
          folder.self().name()
              + " has been revoked, so nothing that it records counts. Enrol a new key.");
    }
  }

  /** Throws, with the reason, unless the frontier has the unit's own records. */
  public void requireOwnRecords(Frontier frontier) throws IOException {
    long own = log.sizeIn(frontier);
    boolean longer = false;
    for (Entry entry : frontier.entriesOf(end.unit())) {
      longer |= log.place(entry) != Lineage.ON_LOG && entry.size() >= needed;
    }
    // Another copy of the unit may have gone on from the saved records, which leaves no tip here.
    if (own >= needed || (needed == saved && longer && own == 0)) {
      return;
    }
    String lack =
        "it lacks record %d of %s, which that unit has "
            .formatted(needed - 1, folder.self().name());
    throw needed > saved
        ? new QueuedRecordsMissing(
            "The hub's proof is behind: " + lack + "queued. Run `muster flush`, and ask again.")
        : new IOException(knowsMore(lack + "seen saved"));
  }

  /**
   * Queues the records, unless one that {@code matters} has been appended since this was made. Then
   * it writes nothing, and returns null.
   */
  public Outbox.@Nullable Span appendUnless(
      Predicate<FieldRecord> matters, List<FieldRecord> records) throws IOException {
    Entry seen = end;
    for (int tries = 0; tries < MAX_CONDITIONAL_APPENDS; tries++) {
      try {
        return log.append(seen, records);
      } catch (LogMovedException _) {
        Entry now = log.end();
        if (pastLast(matters, seen.size(), now.size()) > seen.size()) {
          return null;
        }
        seen = now;
      }
    }
    // Each conditional append that an earlier command left under way has by now ended or failed.
    return log.append(null, records);
  }

  KeptOnKeys keptOn(List<Item> items) throws IOException {
    return new KeptOnKeys(folder, end, items);
  }

  /** Whether the entry is on this unit's log, or lies in a saved part that is no longer kept. */
  boolean mayHave(Entry entry) throws IOException {
    Lineage place = places.get(entry);
    if (place == null) {
      try {
        place = log.place(entry);
      } catch (LogUnreadException _) {
        place = Lineage.NOT_KEPT;
      }
      places.put(entry, place);
    }
    return !place.isLost();
  }

  /** The unit's own records that are still on their way, and that the read has left out. */
  Stream<Reading.Range> beyond(Frontier frontier) {
    long read = frontier.entriesOf(end.unit()).stream().mapToLong(Entry::size).max().orElse(0);
    return read < end.size()
        ? Stream.of(new Reading.Range(folder.self().name(), read, end.size()))
        : Stream.empty();
  }

  /** The position after the last such record of {@code [from, to)}, or else {@code from}. */
  private long pastLast(Predicate<FieldRecord> wanted, long from, long to) throws IOException {
    long[] past = {from};
    long[] next = {from};
    KeptRecords.visit(
        folder.disk(),
        from,
        to,
        (record, position) -> {
          // A record that cannot be read may be one too.
          past[0] = wanted.test(record) ? position + 1 : position > next[0] ? position : past[0];
          next[0] = position + 1;
        });
    return next[0] < to ? to : past[0];
  }

  private static String knowsMore(String lack) {
    return "This unit knows more than the hub's proof: " + lack + ". Ask a hub that is in service.";
  }
}
