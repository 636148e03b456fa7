package muster.client;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.client.carry.SuccessorCarry;
import muster.client.count.CountRequest;
import muster.client.count.Counter;
import muster.client.count.Resolver;
import muster.client.count.Settled;
import muster.client.count.Stocktake;
import muster.client.decision.Cancellation;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.OwnLog;
import muster.client.decision.Terms;
import muster.client.input.RecordJson;
import muster.client.input.RecordVersions;
import muster.client.outbox.Lineage;
import muster.client.outbox.Outbox;
import muster.client.read.HubReads;
import muster.client.unit.UnitFolder;
import muster.proof.file.ProofFile;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.roster.Roster;
import muster.testkit.MemoryDisk;

/** One device of a {@link MemoryCluster}. It sends when it is told to, and before it reads. */
public final class MemoryUnit implements OwnLog {
  private static final byte[] SCAN = new byte[1_000_000];

  private final MemoryCluster cluster;
  private MemoryDisk disk;
  private Outbox outbox;

  /** All of its log, also what the outbox has skipped. */
  private WholeLog log;

  private final List<Integer> written = new ArrayList<>();
  private Roster known;
  private long aheadMillis;
  private long fatalCall;

  MemoryUnit(MemoryCluster cluster, WholeLog empty) throws IOException {
    this(cluster, empty, new MemoryDisk(empty.unit()));
    cluster.hub.take(empty);
  }

  private MemoryUnit(MemoryCluster cluster, WholeLog log, MemoryDisk disk) throws IOException {
    this.cluster = cluster;
    this.log = log;
    open(disk);
  }

  private void open(MemoryDisk found) throws IOException {
    disk = found;
    fatalCall = Long.MAX_VALUE;
    outbox = Outbox.open(disk, log.unit(), Long.MAX_VALUE);
    log = log.prefix((int) outbox.queued().size());
  }

  /** Another device, restored from a backup of this one as it is now. */
  public MemoryUnit backup() throws IOException {
    MemoryUnit copy = new MemoryUnit(cluster, log, disk.afterPowerCut());
    copy.aheadMillis = aheadMillis;
    return copy;
  }

  /** The power fails at one of the next calls to the disk. */
  public void dieAfter(int calls) {
    fatalCall = disk.calls() + calls;
    disk.dieAtCall(fatalCall);
  }

  public boolean hasDied() {
    return disk.calls() > fatalCall;
  }

  /** The positions that it has written since {@link #forgetWritten}, and has not lost. */
  public List<Integer> written() {
    return written.stream().filter(position -> position < log.size()).toList();
  }

  public void forgetWritten() {
    written.clear();
  }

  /** Whether no restore has left a hole in its outbox. */
  public boolean keepsAll() {
    return IntStream.range(0, log.size()).allMatch(at -> outbox.keptFrom(at) == at);
  }

  /** After a power cut. */
  public void restart() throws IOException {
    open(disk.afterPowerCut());
  }

  /** As when it has saved much else: the outbox drops all that it had so far. */
  public void trim() throws IOException {
    var scan = FieldRecord.of("scan", "S", Op.LOG, 0, "", List.of(), new byte[] {'0'}, SCAN);
    for (int scans = 0; scans < 4; scans++) {
      append(null, List.of(scan));
    }
    flush();
    outbox.close();
    outbox = Outbox.open(disk, log.unit(), 0);
    queue("{'kind':'scan','key':'S','op':'log','value':1}");
  }

  public void setClockAhead(long millis) {
    aheadMillis = millis;
  }

  /** From now on it hears of no later roster. */
  public void knowOnly(Roster roster) {
    known = roster;
  }

  public WholeLog log() {
    return log;
  }

  public Outbox outbox() {
    return outbox;
  }

  /** Saves what is queued, and moves up if the hub has more of its log. */
  public void flush() throws IOException {
    cluster.hub.take(log);
    outbox.markSaved(log.size());
    List<WholeLog> saved =
        cluster.hub.view().branches().stream().filter(held -> held.unit() == log.unit()).toList();
    saved.stream()
        .filter(held -> !held.includes(log))
        .forEach(other -> outbox.noteOtherCopy(other.size()));
    WholeLog tip =
        saved.stream()
            .filter(held -> held.includes(log))
            .max(Comparator.comparingInt(WholeLog::size))
            .orElseThrow();
    if (outbox.moveUp(log.size(), tip.peaks())) {
      log = tip;
    }
    outbox.sync();
  }

  /** Queues lines of {@code append}, in which ' stands for ", and returns the last one's id. */
  public RecordId queue(String... lines) throws IOException {
    append(
        null,
        Stream.of(lines)
            .map(line -> RecordJson.parse(line.replace('\'', '"'), nowMillis()))
            .toList());
    return log.idAt(log.size() - 1);
  }

  public RecordId save(String... lines) throws IOException {
    RecordId last = queue(lines);
    flush();
    return last;
  }

  /** As a release up to 0.3 wrote them, so that an id such as {@code resolve:...} has a meaning. */
  public RecordId saveInVersion1(String... lines) throws IOException {
    append(
        null,
        Stream.of(lines)
            .map(line -> RecordJson.parse(line.replace('\'', '"'), nowMillis()).withVersion(1))
            .toList());
    flush();
    return log.idAt(log.size() - 1);
  }

  /** The decision is queued. */
  public Decision decide(String ref, List<String> require, List<String> take) throws IOException {
    flush();
    Terms terms = Terms.parse(ref, require, List.of(), take, null);
    return new Dispatcher(cluster.folder(), this)
        .decide(terms, () -> cluster.hub, Duration.ZERO)
        .ruling()
        .decision();
  }

  public boolean takes(String ref, Keys key, long amount) throws IOException {
    return decide(ref, List.of(), List.of(key.kind() + ":" + key.text() + "=" + amount))
        .tookStock();
  }

  public Cancellation.Cancelled cancel(String ref, String... takenBy) throws IOException {
    flush();
    return new Cancellation(this, ref, List.of(takenBy), List.of(), null)
        .cancel(cluster.hub, Duration.ZERO);
  }

  /** It waives the receipts that it cannot see. */
  public Cancellation.Cancelled cancelUnseen(String ref, HubReads hub) throws IOException {
    return new Cancellation(this, ref, List.of(), List.of(), "it never left")
        .cancel(hub, Duration.ZERO);
  }

  public ProofFile beginCount(Keys key) throws IOException {
    flush();
    return new Counter(this).proofNow(key, cluster.hub, Duration.ZERO);
  }

  /** A count of this moment, which is queued. */
  public Settled count(Keys key, long amount, String... includes) throws IOException {
    flush();
    return count(new CountRequest(found(key, amount, includes)));
  }

  public Settled count(CountRequest request) throws IOException {
    return new Counter(this).count(request, cluster.hub, Duration.ZERO);
  }

  public static Stocktake found(Keys key, long amount, String... includes) {
    return new Stocktake(key.kind(), key.text(), BigInteger.valueOf(amount), List.of(includes));
  }

  /** The resolution is saved. */
  public Settled resolve(Keys key, Object value, RecordId... seen) throws IOException {
    flush();
    List<String> ids = Stream.of(seen).map(RecordId::text).toList();
    Settled settled =
        new Resolver(key.kind(), key.text(), value.toString(), ids)
            .resolve(this, cluster.hub, Duration.ZERO);
    flush();
    return settled;
  }

  /** Queues the copies, and returns the notes on what was left out. */
  public List<String> carryFrom(MemoryUnit old) throws IOException {
    List<String> notes = new ArrayList<>();
    new SuccessorCarry(old.backup().folder(), () -> cluster.hub, notes::add)
        .carryTo(this, this::appendCarried);
    return notes;
  }

  public Outbox.Span appendCarried(Entry after, Iterator<FieldRecord> copies) throws IOException {
    return write(copies, fitting -> outbox.appendCarried(after, fitting));
  }

  @Override
  public UnitFolder folder() {
    Roster roster = known == null ? cluster.roster() : known;
    return new UnitFolder(
        cluster.folder(),
        log.key(),
        log.key(),
        roster.unit(log.unit()),
        roster,
        null,
        List.of(),
        disk);
  }

  @Override
  public long nowMillis() {
    return cluster.nowMillis() + aheadMillis;
  }

  @Override
  public Entry end() {
    return log.entry();
  }

  @Override
  public Lineage place(Entry entry) throws IOException {
    return outbox.place(entry);
  }

  @Override
  public Outbox.Span append(Entry after, List<FieldRecord> records) throws IOException {
    return write(records.iterator(), fitting -> outbox.append(after, fitting, null));
  }

  private interface Append {
    Outbox.Span of(Iterator<FieldRecord> records) throws IOException;
  }

  /** If the power fails, only {@link #restart} can tell whether the records are in the log. */
  private Outbox.Span write(Iterator<FieldRecord> records, Append append) throws IOException {
    List<FieldRecord> fitting = new ArrayList<>();
    records.forEachRemaining(
        record -> fitting.add(RecordVersions.fitting(record, cluster.roster())));
    WholeLog before = log;
    log = log.plus(fitting);
    IntStream.range(before.size(), log.size()).forEach(written::add);
    try {
      Outbox.Span span = append.of(fitting.iterator());
      outbox.sync();
      return span;
    } catch (IOException e) {
      log = hasDied() ? log : before;
      throw e;
    }
  }
}
