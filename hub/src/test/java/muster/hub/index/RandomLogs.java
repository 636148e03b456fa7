package muster.hub.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.hub.index.format.Tuning;
import muster.hub.index.kv.StoreHome;
import muster.hub.index.write.IndexHelpers;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.legacy.CountTime;
import muster.proof.legacy.DoubleCounts;
import muster.proof.legacy.OldDoubts;
import muster.proof.legacy.SeenSum;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.Sizes;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.NewestReport;
import muster.proof.merge.Page;
import muster.proof.merge.Part;
import muster.proof.merge.Query;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Merkle;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;

/** Seeded logs, full of forks, retries and supersedes, over few enough keys that they collide. */
public final class RandomLogs {
  private static final int UNITS = 4;
  private static final Roster ROSTER = roster();
  private static final List<String> KINDS = List.of("road", "roads", "Road");
  private static final List<String> KEYS =
      List.of("", "a", "A", "a\0", "ab", "b", "\uffee", "\ud83d\ude00");

  private static final List<String> BATCHES =
      List.of("import:%s:%d", "import:%s:%d", "import:%s:undo:%d", "resolve:%s:%d", "take:%s:%d");

  /** One branch, with the root after each of its records. */
  public record Log(long unit, List<FieldRecord> records, List<Hash> roots) {
    public int size() {
      return records.size();
    }

    public Log first(int size) {
      return new Log(unit, records.subList(0, size), roots.subList(0, size));
    }

    Log plus(List<FieldRecord> more) {
      List<Hash> allRoots = new ArrayList<>(roots);
      Peaks peaks = Peaks.EMPTY.appendAll(FieldRecord.leafHashes(records));
      for (FieldRecord record : more) {
        peaks = peaks.append(record.leafHash());
        allRoots.add(peaks.root());
      }
      return new Log(unit, Stream.concat(records.stream(), more.stream()).toList(), allRoots);
    }

    Entry entry() {
      return new Entry(unit, size(), roots.isEmpty() ? Merkle.EMPTY : roots.getLast());
    }

    boolean startsWith(Log other) {
      return other.size() <= size() && first(other.size()).entry().equals(other.entry());
    }
  }

  /** Some of the records, as a hub or a frontier has them: no log is a prefix of another. */
  public record Cut(List<Log> logs, Roster roster) {
    public Frontier frontier() {
      List<Entry> entries = new ArrayList<>(List.of(roster.entry()));
      logs.forEach(log -> entries.add(log.entry()));
      return Frontier.of(entries);
    }

    boolean includes(Cut other) {
      return other.logs.stream().allMatch(log -> logs.stream().anyMatch(it -> it.startsWith(log)));
    }

    public Answer merge(Query query) {
      Merge merge = new Merge(query, frontier(), roster);
      for (Log log : logs) {
        log.records().forEach(record -> merge.add(log.entry(), record));
      }
      return query instanceof Query.Doubts doubts && doubts.rules() != DoubtRules.THIRD
          ? OldDoubts.answer(doubts, merge.records())
          : merge.finish();
    }
  }

  public final Random random;
  public final Set<FieldRecord> damaged = new HashSet<>();
  public final AtomicLong recordsRead = new AtomicLong();
  private final List<Log> branches = new ArrayList<>();
  private final List<RecordId> ids = new ArrayList<>();
  private final List<FieldRecord> written = new ArrayList<>();
  private final int keyCount;
  private final String oddIds;

  /** Grants have dice of their own, so a seed draws the same logs with them as without. */
  private final Random grantDice;

  private final RandomDetails details;

  private int leastBlobBytes;

  public RandomLogs(long seed) {
    this(seed, false, false, "request-%d");
  }

  /** Logs of {@link RandomDetails}. */
  public static RandomLogs withDetails(long seed) {
    return new RandomLogs(seed, true, false, "request-%d");
  }

  /** The same on more keys, with the values of {@link RandomQuestions}. */
  static RandomLogs withFields(long seed) {
    return new RandomLogs(seed, true, true, "request-%d");
  }

  /** The same, but half of the plain request ids are those of phones' late files. */
  static RandomLogs withPhones(long seed) {
    return new RandomLogs(seed, true, true, "phone/%d/files");
  }

  /** See {@link RandomDetails#maskOrigins}. */
  static RandomLogs withMaskedOrigins(long seed) {
    return new RandomLogs(seed, true, false, "request-%d", true);
  }

  private RandomLogs(long seed, boolean withDetails, boolean withFields, String oddIds) {
    this(seed, withDetails, withFields, oddIds, false);
  }

  private RandomLogs(
      long seed, boolean withDetails, boolean withFields, String oddIds, boolean masks) {
    this.oddIds = oddIds;
    random = new Random(new Random(seed).nextLong());
    grantDice = new Random(new Random(~seed).nextLong());
    details = withDetails ? new RandomDetails(random, ids, written, withFields) : null;
    if (masks) {
      details.maskOrigins();
    }
    int longest = withDetails ? pick(List.of(6, 25, 120)) : 120;
    int branchCount = withDetails ? UNITS + random.nextInt(UNITS) : 2 * UNITS;
    keyCount = 1 + random.nextInt(KEYS.size());
    for (int i = 0; i < branchCount; i++) {
      long unit = ROSTER.units().get(i < UNITS ? i : random.nextInt(UNITS - 1)).id();
      List<Log> own = branches.stream().filter(log -> log.unit() == unit).toList();
      Log base = own.isEmpty() ? new Log(unit, List.of(), List.of()) : pick(own);
      int forkAt = random.nextInt(5) == 0 ? 0 : random.nextInt(base.size() + 1);
      branches.add(grow(base.first(forkAt), 1 + random.nextInt(longest)));
    }
  }

  public Cut all() {
    return cut(branches, ROSTER);
  }

  /** The first few records of each branch. */
  public Cut upTo(int size) {
    return cut(
        branches.stream().map(log -> log.first(Math.min(size, log.size()))).toList(), ROSTER);
  }

  /** New logs of these sizes, with no forks. */
  public Cut ofSizes(int... sizes) {
    List<Log> logs = new ArrayList<>();
    for (int i = 0; i < sizes.length; i++) {
      logs.add(grow(new Log(ROSTER.units().get(i).id(), List.of(), List.of()), sizes[i]));
    }
    return cut(logs, ROSTER);
  }

  /** New logs of just these records. */
  public Cut of(List<List<FieldRecord>> byUnit) {
    List<Log> logs = new ArrayList<>();
    for (List<FieldRecord> records : byUnit) {
      logs.add(new Log(ROSTER.units().get(logs.size()).id(), List.of(), List.of()).plus(records));
    }
    return cut(logs, ROSTER);
  }

  /** New logs of one record each, with a blob of at least this size. */
  Cut ofBlobs(int bytes) {
    written.clear();
    leastBlobBytes = bytes;
    return ofSizes(1, 1, 1, 1);
  }

  /** A hub that has nothing, then has more and more, and at last has everything. */
  public List<Cut> deliveries(int count) {
    List<Cut> cuts = new ArrayList<>();
    List<Log> held = new ArrayList<>();
    branches.forEach(branch -> held.add(branch.first(0)));
    for (int i = 1; i < count; i++) {
      cuts.add(cut(held, ROSTER));
      for (int runs = 1 + random.nextInt(6); runs > 0; runs--) {
        Log branch = pick(branches);
        held.add(branch.first(random.nextInt(branch.size() + 1)));
      }
    }
    cuts.add(all());
    return cuts;
  }

  /** A frontier at or below a cut. Its roster may revoke units, at cut-offs on any branch. */
  public Cut below(Cut held) {
    Roster roster = ROSTER;
    while (random.nextInt(3) == 0) {
      roster = withRevocation(roster);
    }
    List<Log> logs = new ArrayList<>();
    for (Log log : held.logs()) {
      logs.add(random.nextBoolean() ? log : log.first(random.nextInt(log.size() + 1)));
    }
    return cut(logs, roster);
  }

  /** The records of the units' entries in a frontier. */
  Cut at(Frontier frontier) {
    List<Log> logs = new ArrayList<>();
    for (Log log : branches) {
      for (Entry entry : frontier.entriesOf(log.unit())) {
        if (entry.size() <= log.size() && log.first((int) entry.size()).entry().equals(entry)) {
          logs.add(log.first((int) entry.size()));
        }
      }
    }
    return cut(logs, ROSTER);
  }

  public Holdings holdings(Cut cut) {
    List<List<Branch>> logs = new ArrayList<>(List.of(List.of(branchOf(cut.roster()))));
    long[] sizes = new long[UNITS + 1];
    sizes[0] = cut.roster().size();
    for (int ordinal = 1; ordinal <= UNITS; ordinal++) {
      List<Branch> own = new ArrayList<>();
      for (Log log : cut.logs()) {
        if (log.unit() == ROSTER.units().get(ordinal - 1).id() && log.size() > 0) {
          own.add(new ListBranch(log.unit(), log.records(), log.roots(), damaged, recordsRead));
          sizes[ordinal] = Math.max(sizes[ordinal], log.size());
        }
      }
      Collections.shuffle(own, random);
      logs.add(own);
    }
    List<Integer> forked =
        IntStream.rangeClosed(1, UNITS).filter(i -> logs.get(i).size() > 1).boxed().toList();
    return new Holdings(ROSTER, List.of(ROSTER), false, logs, Sizes.of(sizes), forked, 0);
  }

  private Branch branchOf(Roster roster) {
    List<Hash> roots =
        LongStream.rangeClosed(1, roster.size())
            .mapToObj(size -> roster.at(size).entry().root())
            .toList();
    return new ListBranch(UnitId.ROSTER, roster.records(), roots, damaged, recordsRead);
  }

  /** A roster and each that follows it, as units are revoked at cut-offs on any branch. */
  public List<Roster> revocations(int count) {
    List<Roster> rosters = new ArrayList<>(List.of(ROSTER));
    while (rosters.size() <= count) {
      rosters.add(withRevocation(rosters.getLast()));
    }
    return rosters;
  }

  /** The same, and then one with grants. */
  public List<Roster> revocationsAndGrants(int count) {
    List<Roster> rosters = revocations(count);
    rosters.add(withGrants(rosters.getLast()));
    return rosters;
  }

  /** The cut with grants for some units. */
  Cut limited(Cut cut) {
    return new Cut(cut.logs(), withGrants(cut.roster()));
  }

  Roster withGrants(Roster roster) {
    Roster limited = roster;
    for (UnitInfo unit : roster.units()) {
      if (grantDice.nextBoolean()) {
        List<Log> own = branches.stream().filter(log -> log.unit() == unit.id()).toList();
        limited = limited.apply(RandomGrants.over(own, grantDice).toRecord(0));
      }
    }
    return limited;
  }

  private Roster withRevocation(Roster roster) {
    Log branch = pick(branches);
    Entry cutOff = branch.first(random.nextInt(branch.size() + 1)).entry();
    return roster.apply(new RosterChange.Revoke(cutOff).toRecord(0));
  }

  /** The cut with one more record on some branch. */
  public Cut grown(Cut held) {
    Log branch = pick(branches);
    int size = 1;
    while (size < branch.size() && held.includes(new Cut(List.of(branch.first(size)), ROSTER))) {
      size++;
    }
    List<Log> logs = new ArrayList<>(held.logs());
    logs.add(branch.first(size));
    return cut(logs, held.roster());
  }

  /** An index with epochs and folds small enough for these logs to have many. */
  public Index index(StoreHome home) {
    return index(home, IndexHelpers.NONE);
  }

  Index index(StoreHome home, IndexHelpers helpers) {
    Tuning tuning =
        new Tuning(
            pick(List.of(1, 2_000, 10_000)), pick(List.of(1, 12, 60)), pick(List.of(1, 12, 60)), 3);
    return new Index(home, tuning, helpers);
  }

  Query query() {
    Keys keys = new Keys(KINDS.getFirst(), pick(KEYS.subList(0, keyCount)), random.nextBoolean());
    Page page = new Page(pick(List.of(1, 2, 7, 40, 1000, 1000)), random.nextInt(4) == 0, null);
    return switch (random.nextInt(9)) {
      case 0 -> new Query.Unit(pick(branches).unit(), random.nextInt(60), page);
      case 1 -> new Query.History(keys, page);
      case 2 -> new Query.Overruled(keys, page);
      case 3, 4 -> new Query.Doubts(keys, page, DoubtRules.THIRD);
      case 5 ->
          new Query.Newest(
              Keys.one(keys.kind(), keys.text()), random.nextInt(5), !keys.exact(), page);
      case 6 -> new Query.Requested(keys, pick(branches).unit(), askedId(random.nextInt(60)), page);
      default ->
          random.nextInt(4) == 0 ? new Query.Contested(keys, page) : new Query.Values(keys, page);
    };
  }

  private static String askedId(int number) {
    return number % 3 == 0 ? "take:%016x:".formatted(number % 2) : "request-" + number;
  }

  public <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  private Log grow(Log base, int count) {
    List<FieldRecord> records = new ArrayList<>(base.records());
    List<Hash> roots = new ArrayList<>(base.roots());
    Peaks peaks = Peaks.EMPTY.appendAll(FieldRecord.leafHashes(records));
    for (int i = 0; i < count; i++) {
      records.add(details == null ? next(records) : details.next(records));
      written.add(records.getLast());
      peaks = peaks.append(records.getLast().leafHash());
      roots.add(peaks.root());
      ids.add(new RecordId(base.unit(), peaks.size() - 1, peaks.root()));
    }
    return new Log(base.unit(), records, roots);
  }

  private FieldRecord next(List<FieldRecord> log) {
    if (!log.isEmpty() && mayLeadToOldTake(log.getLast()) && random.nextInt(3) > 0) {
      return FieldRecord.of(
          KINDS.getFirst(),
          pick(KEYS.subList(0, keyCount)),
          Op.ADD,
          log.getLast().timeMillis(),
          "",
          List.of(),
          "-2".getBytes(UTF_8),
          new byte[leastBlobBytes]);
    }
    return !written.isEmpty() && random.nextInt(10) == 0 ? pick(written) : record();
  }

  private static boolean mayLeadToOldTake(FieldRecord last) {
    return last.kind().equals(NewestReport.DECISION_KIND) || last.valueText().equals("-2");
  }

  private FieldRecord record() {
    Op op = pick(Op.OF_VALUES);
    String value =
        random.nextInt(10) == 0
            ? "9".repeat(op == Op.ADD ? 40 : 300)
            : Integer.toString(random.nextInt(7) - 3);
    byte[] blob = new byte[leastBlobBytes + random.nextInt(3)];
    random.nextBytes(blob);
    if (leastBlobBytes == 0 && random.nextInt(5) == 0) {
      blob = DoubleCounts.undoBlob("%016xab".formatted(random.nextInt(3)));
    }
    if (leastBlobBytes == 0 && !ids.isEmpty() && random.nextInt(3) == 0) {
      RecordId seen = pick(ids);
      Part part = new Part(seen.unit(), BigInteger.ZERO, random.nextInt(6), seen.position(), 0);
      Entry read = new Entry(seen.unit(), seen.position() + 1, seen.root());
      blob =
          new SeenSum(List.of(part), List.of(read), List.of(), CountTime.of(part.count() - 1))
              .encode();
    }
    List<RecordId> supersedes = new ArrayList<>();
    while (!ids.isEmpty() && random.nextInt(4) == 0) {
      supersedes.add(pick(ids));
    }
    boolean decision = op == Op.LOG && random.nextInt(3) == 0;
    return FieldRecord.of(
        decision ? NewestReport.DECISION_KIND : KINDS.get(Math.max(0, random.nextInt(20) - 17)),
        pick(KEYS.subList(0, keyCount)),
        op,
        random.nextInt(5) - 1,
        decision && random.nextBoolean() ? "take:%016x".formatted(random.nextInt(2)) : requestId(),
        supersedes,
        value.getBytes(UTF_8),
        blob);
  }

  private String requestId() {
    int number = random.nextInt(60);
    return switch (random.nextInt(5)) {
      case 0 ->
          pick(BATCHES).formatted("%016x%s".formatted(number % 3, pick(List.of("", "ab"))), number);
      case 1, 2 -> number % 2 == 0 ? "request-" + number : oddIds.formatted(number);
      default -> "";
    };
  }

  static Cut cut(List<Log> logs, Roster roster) {
    List<Log> tips = new ArrayList<>();
    for (Log log : logs) {
      if (tips.stream().noneMatch(tip -> tip.startsWith(log))) {
        tips.removeIf(log::startsWith);
        tips.add(log);
      }
    }
    tips.sort(Comparator.comparing(Log::entry));
    return new Cut(tips, roster);
  }

  private static Roster roster() {
    Random random = new Random(0);
    List<VerifyingKey> keys = new ArrayList<>();
    List<RosterChange.NewUnit> units = new ArrayList<>();
    for (int i = 0; i < UNITS + 2; i++) {
      keys.add(SigningKey.generate(random).verifyingKey());
    }
    for (int i = 0; i < UNITS; i++) {
      units.add(new RosterChange.NewUnit("u" + i, "", keys.get(i + 2), List.of(0)));
    }
    var hub = new RosterChange.NewHub("h0", "", keys.get(1), "localhost", 1);
    return Roster.of(
        List.of(
            new RosterChange.Genesis(keys.get(0), Hash.ZERO, 30_000, List.of(hub), 0, 0)
                .toRecord(0),
            new RosterChange.EnrolUnits(units).toRecord(0)));
  }
}
