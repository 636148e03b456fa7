package muster.client.decision;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import muster.api.secret.Encrypter;
import muster.client.input.RefusedException;
import muster.client.outbox.AppendInDoubtException;
import muster.client.outbox.IdInUseException;
import muster.client.outbox.Outbox;
import muster.client.read.ApiException;
import muster.client.read.HubReads;
import muster.client.unit.GrantCheck;
import muster.client.unit.QuotaUse;
import muster.client.unit.Unit;
import muster.client.unit.UnitFolder;
import muster.io.folder.TrustFile;
import muster.proof.check.Checker;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Keys;
import muster.proof.roster.Grants;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.WriteGrant;

/** Makes one unit's decisions, and puts each in its log. Safe for use from several threads. */
public final class Dispatcher {
  private static final String TAKING_LOCK = "taking";

  /** A file lock keeps out other processes only. */
  private static final ReentrantLock TAKING = new ReentrantLock(true);

  /** After this many reads, a report that came during the last is taken to have come after it. */
  private static final int MAX_READS = 3;

  /** Opens the hub to read. If it cannot, the decision is made unread. */
  public interface HubOpener {
    HubReads open() throws IOException;

    /**
     * Whether whoever asks may learn what the unit has seen of this kind, if the hub does not say.
     * Those who have the unit's folder may. A server that decides for others must find out.
     */
    default boolean mayRead(String kind) {
      return true;
    }
  }

  /** The records {@code [from, to)} are queued: the decision first, and last the stock it took. */
  public record Recorded(Ruling ruling, long from, long to) {}

  private final Path path;
  private final OwnLog log;
  private final Checker checker;

  /** For the unit of that folder, which this program has open. */
  public Dispatcher(Path folder, Unit unit) throws IOException {
    this(folder, OwnLog.of(unit));
  }

  public Dispatcher(Path folder, OwnLog log) throws IOException {
    this.path = folder;
    this.log = log;
    this.checker = new Checker(TrustFile.read(folder.resolve(TrustFile.NAME)));
  }

  /**
   * Decides from a read as of now, for which it waits up to {@code fresh}. The read has all that
   * the unit has queued on the keys. Decisions that take stock are made one at a time.
   *
   * @throws IOException if the unit cannot record the decision, which is then void, unless it is an
   *     {@link AppendInDoubtException}
   * @throws IdInUseException if these terms take stock, and a decision under their ref already has
   */
  public Recorded decide(Terms terms, HubOpener hub, Duration fresh) throws IOException {
    if (terms.takes().isEmpty()) {
      return decideAndRecord(terms, hub, fresh);
    }
    // Only a take that has to wait for another spends a round trip on asking who is there.
    boolean waited = TAKING.hasQueuedThreads() || !TAKING.tryLock();
    HubOpener answering = waited ? ifAnswering(hub) : hub;
    if (waited) {
      TAKING.lock();
    }
    try (FileChannel file =
        FileChannel.open(
            path.resolve(TAKING_LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (file.tryLock() == null) {
        answering = waited ? answering : ifAnswering(hub);
        var _ = file.lock();
      }
      return decideAndRecord(terms, answering, fresh);
    } catch (IdInUseException _) {
      throw alreadyTaken(terms);
    } finally {
      TAKING.unlock();
    }
  }

  /**
   * What {@link #decide} would rule now. It writes nothing and takes no stock, so no truck may
   * leave on it.
   *
   * @throws IdInUseException as {@link #decide} would
   * @throws RefusedException likewise, if the unit's grant or quota does not allow the records
   */
  public Ruling dryRun(Terms terms, HubOpener hub, Duration fresh) throws IOException {
    try {
      OwnKnowledge known = new OwnKnowledge(log, keysOf(terms));
      Ruling ruling = new Decider(terms, known, checker).decide(hub, fresh);
      var _ = records(terms, ruling, known.folder());
      return ruling;
    } catch (IdInUseException _) {
      throw alreadyTaken(terms);
    }
  }

  private static IdInUseException alreadyTaken(Terms terms) {
    return new IdInUseException(
        terms.ref()
            + " has already gone ahead and taken its stock. That decision stands, unless it was cancelled."
            + " Refs that differ only in case or spacing are one ref.");
  }

  /** Takes wait for a silent hub side by side, and not each in turn under the lock. */
  private static HubOpener ifAnswering(HubOpener hub) {
    try {
      hub.open().ping();
      return hub;
    } catch (ApiException _) {
      return hub;
    } catch (IOException silent) {
      return new HubOpener() {
        @Override
        public HubReads open() throws IOException {
          throw silent;
        }

        @Override
        public boolean mayRead(String kind) {
          return hub.mayRead(kind);
        }
      };
    }
  }

  private static List<Keys> keysOf(Terms terms) {
    List<Keys> keys = new ArrayList<>(terms.judged().stream().map(Item::keys).toList());
    if (!terms.takes().isEmpty()) {
      keys.add(Keys.one(Cancellation.KIND, terms.ref()));
    }
    return keys;
  }

  private Recorded decideAndRecord(Terms terms, HubOpener hub, Duration fresh) throws IOException {
    for (int reads = 1; ; reads++) {
      OwnKnowledge known = new OwnKnowledge(log, keysOf(terms));
      Ruling ruling = new Decider(terms, known, checker).decide(hub, fresh);
      List<FieldRecord> records = records(terms, ruling, known.folder());
      boolean mayChange = reads < MAX_READS && !ruling.decision().verdict().equals(Decision.NO_GO);
      // Under the lock, a take can only be that of a command which was killed while it wrote.
      Outbox.Span span =
          known.appendUnless(
              record ->
                  (mayChange && known.bearsOn(record))
                      || (!terms.takes().isEmpty() && Take.isPartOfOne(record)),
              records);
      if (span != null) {
        return new Recorded(ruling, span.from(), span.to());
      }
    }
  }

  /** Throws {@link RefusedException} if hubs might deny any of them. */
  private List<FieldRecord> records(Terms terms, Ruling ruling, UnitFolder folder)
      throws IOException {
    Grounds grounds = ruling.grounds();
    Roster roster =
        grounds != null && grounds.verdict().roster().size() > folder.roster().size()
            ? grounds.verdict().roster()
            : folder.roster();
    RosterChange.ProtectKind rule = terms.protection(roster, grounds, ruling.decision());
    // Its words quote reports, and would outlive their erasure.
    Ruling written = rule == null ? ruling : ruling.with(ruling.decision().withoutWords());
    List<FieldRecord> records =
        new ArrayList<>(DecisionRecord.of(written, roster, folder.logKey()));
    if (rule != null) {
      records.set(
          0,
          DecisionProtection.encrypt(
              records.getFirst(), rule, roster, grounds, new Encrypter(folder.key())));
    }
    if (ruling.decision().tookStock()) {
      terms.takes().forEach(take -> records.add(take.record(ruling, folder)));
    }
    // The proof may show a grant that the unit has yet to hear of.
    long unit = folder.self().id();
    records.forEach(record -> GrantCheck.require(roster, unit, record));
    if (roster.presentGrant(unit).quotaBytes() < folder.roster().presentGrant(unit).quotaBytes()) {
      throw new RefusedException(
          "This unit has yet to hear of its new quota.",
          "Nothing was written. Run `muster flush` with a hub in reach, and decide again.");
    }
    requireRoom(records, ruling, folder);
    return records;
  }

  /** Goods leave on a go or an override, so those need to know that there is room. */
  private void requireRoom(List<FieldRecord> records, Ruling ruling, UnitFolder folder)
      throws IOException {
    Grants grants = folder.roster().grants(folder.self().id());
    if (grants == null || !grants.present().hasQuota()) {
      return;
    }
    long size = log.end().size();
    QuotaUse use = QuotaUse.noted(folder, grants).upTo(size, folder);
    use.requireRoom(records.stream().mapToLong(WriteGrant::bytesOf).sum(), grants.present());
    if (!use.isExact() && !ruling.decision().verdict().equals(Decision.NO_GO)) {
      throw new RefusedException(
          "This unit was restored, and no hub has told it how much of its quota is left.",
          "Nothing was written. Run `muster flush` with a hub in reach, and decide again.");
    }
  }
}
