package muster.client.decision;

import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.decision.LaterRecords.Later;
import muster.client.decision.Sighting.Said;
import muster.proof.crypto.Hash;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Candidate;
import muster.proof.merge.Content;
import muster.proof.merge.Part;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.WriteGrant;

/**
 * A sighting of a key, with the change that the merge finds between the unit's log as that had it
 * and the log as it is now. A sum does not show other units' records, so it gives only bounds.
 */
final class SinceSighting {
  /** The unit cannot tell what some record does to the key. The message is a clause. */
  static final class Unplaced extends Exception {
    Unplaced(String why) {
      super(why);
    }
  }

  /** The least that the sum can be, and what it is if no other unit has entered the same goods. */
  record Stock(BigInteger least, BigInteger likely) {
    Stock plus(Stock more) {
      return new Stock(least.add(more.least), likely.add(more.likely));
    }
  }

  private static final long END = Long.MAX_VALUE;

  private final Item item;
  private final Sighting seen;
  private final OwnKnowledge known;
  private final KeptOnKeys kept;
  private final long self;
  private final Map<RecordId, FieldRecord> own = new HashMap<>();
  private final RewrittenLogs logs;

  /** How many first records of the unit's log the sighting surely has. */
  private final long had;

  /** False if it has only another branch, and so an unknown part of this one. */
  private final boolean placed;

  SinceSighting(Item item, Sighting seen, OwnKnowledge known, KeptOnKeys kept)
      throws IOException, Unplaced {
    this.item = item;
    this.seen = seen;
    this.known = known;
    this.kept = kept;
    self = known.folder().self().id();
    long size = seen.own().isEmpty() ? 0 : -1;
    for (Entry entry : seen.own()) {
      size = known.mayHave(entry) ? Math.max(size, entry.size()) : size;
    }
    placed = size >= 0;
    had = Math.max(0, size);
    if (had < kept.unbrokenFrom() && tellsOfSum()) {
      throw new Unplaced(
          "this unit no longer keeps, or cannot open, some of its own records, and has no mirror or decision on the key that has them");
    }
    List<Later> records = kept.recordsOn(item);
    records.forEach(one -> own.put(one.id(), one.record()));
    WriteGrant grant = known.folder().roster().presentGrant(self);
    if (later().anyMatch(one -> isOnKey(one) && !grant.allows(self, one))) {
      throw new Unplaced("this unit's grant denies one of its own records on the key");
    }

    logs = new RewrittenLogs(item.keys(), known.folder().roster());
    long firstKept = records.isEmpty() ? END : records.getFirst().id().position();
    for (Said said : seen.reports().sorted(Comparator.comparing(s -> s.report().id())).toList()) {
      RecordId id = said.report().id();
      boolean isDropped =
          id.unit() == self && seen.own().size() == 1 && id.position() < Math.min(had, firstKept);
      if (isDropped && !said.report().content().ofDevice()) {
        logs.addDropped(said);
      } else if (!own.containsKey(id)) {
        logs.addApart(said);
      }
    }
    records.forEach(logs::addOwn);
  }

  /** Each {@code set} report that may stand, in the clear if it is the unit's own and opens. */
  List<Said> reports() {
    Map<RecordId, Said> shown = new HashMap<>();
    seen.reports().forEach(said -> shown.put(said.report().id(), said));
    boolean mayReturn = later().anyMatch(one -> one.op() == Op.SHEET);
    for (RecordId id : logs.standing(had)) {
      FieldRecord record = own.get(id);
      if (record != null
          && !shown.containsKey(id)
          && seen.shows().test(Series.of(record))
          && !(mayReturn && record.details().row() != null)) {
        logs.settle(id);
      }
    }
    return logs.standing(END).stream()
        .filter(id -> !seen.isGlimpseOf(item) || shown.containsKey(id))
        .map(id -> {
          FieldRecord record = own.get(id);
          return record == null
              ? Objects.requireNonNull(shown.get(id))
              : new Said(
                  Series.of(record),
                  new Candidate(id, record.timeMillis(), Content.of(kept.opened(record), false)));
        })
        .toList();
  }

  /** False if there is no sum, or only takes from a stock of which the unit has seen nothing. */
  boolean tellsOfStock() {
    boolean hasEntered =
        own.values().stream()
            .anyMatch(one -> isInSum(one) && one.details().role() == RecordRole.PLAIN);
    return tellsOfSum() && (hasEntered || !seen.parts(item).isEmpty());
  }

  Stock stock(HubHistory atHub) throws IOException, Unplaced {
    List<Part> parts = seen.parts(item);
    List<Part> others = parts.stream().filter(part -> part.unit() != self).toList();
    List<Part> shown = parts.stream().filter(part -> part.unit() == self).toList();
    List<Part> before = partsAt(had);
    BigInteger after = total(partsAt(END));
    boolean keepsAll = count(shown) == count(before);
    // Otherwise another unit has counted, corrected or cancelled some of this one's records.
    boolean agrees = placed && keepsAll && total(shown).equals(total(before));
    List<RecordId> counts = countsAt(END);
    boolean recounted = !counts.equals(countsAt(had));
    long from = recounted ? coveredBy(counts, others, keepsAll) : had;
    if (agrees && others.isEmpty() && !hasRivalSheet(atHub)) {
      return new Stock(after, after);
    }
    if (recounted && counts.isEmpty()) {
      throw new Unplaced("this unit has undone its count, and cannot tell what that had replaced");
    }
    if (!recounted) {
      requireOwnTargets(others, keepsAll);
    }

    BigInteger likely = recounted ? after : total(parts).add(after).subtract(total(before));
    long sureFrom = recounted ? 0 : agrees ? pastLastZero() : END;
    Map<String, BigInteger> unsure = unsureAt(END, sureFrom);
    unsureAt(from, sureFrom)
        .forEach((fact, amount) -> unsure.merge(fact, amount.negate(), BigInteger::add));
    unsure.values().removeIf(gain -> gain.signum() <= 0);
    BigInteger least = unsure.values().stream().reduce(likely, BigInteger::subtract);
    return new Stock(recounted ? least : least.subtract(displaced(atHub, unsure)), likely);
  }

  /**
   * How much more other units have in the sum than this one has since entered in its place. Of two
   * amounts with one name the first counts, and of two versions of a sheet either may.
   */
  private BigInteger displaced(HubHistory atHub, Map<String, BigInteger> gains) throws Unplaced {
    Set<String> names = new HashSet<>();
    if (seen.parts(item).stream().anyMatch(part -> Long.compareUnsigned(self, part.unit()) < 0)) {
      later().filter(this::isInSum).forEach(one -> names.add(one.details().name()));
      names.remove("");
    }
    Set<String> sheets =
        candidates(atHub).stream()
            .filter(one -> one.id().unit() != self)
            .map(one -> one.series().key())
            .collect(Collectors.toSet());
    List<BigInteger> losses = new ArrayList<>();
    Consumer<Report> weigh =
        one -> {
          long unit = one.id().unit();
          String name = one.details().name();
          SheetRow row = one.details().row();
          boolean mayYield =
              (names.contains(name) && Long.compareUnsigned(self, unit) < 0)
                  || (row != null && sheets.contains(row.sheet()));
          boolean isInSum =
              one.op() == Op.ADD
                  && one.status() == Report.Status.COUNTED
                  && one.id().position() < seen.sizeOf(unit);
          if (mayYield && isInSum && unit != self) {
            BigInteger gain = gains.getOrDefault("name " + name, BigInteger.ZERO);
            losses.add(Part.of(one).sum().subtract(gain).max(BigInteger.ZERO));
          }
        };
    if (sheets.isEmpty()
        && (names.isEmpty() || known.folder().roster().allows(ReleaseLevel.V0_5))) {
      atHub.visitNamed(item.sum(), names, weigh);
    } else {
      atHub.visit(item.sum(), weigh);
    }
    return losses.stream().reduce(BigInteger.ZERO, BigInteger::add);
  }

  /** Whether another unit's version or undo may count in place of one that this has since made. */
  private boolean hasRivalSheet(HubHistory atHub) throws Unplaced {
    Set<Hash> followed = new HashSet<>();
    laterSheets()
        .map(one -> Objects.requireNonNull(one.details().sheet()))
        .forEach(sheet -> {
          followed.add(sheet.version());
          followed.addAll(sheet.follows());
        });
    return candidates(atHub).stream()
        .anyMatch(
            one -> !followed.contains(Objects.requireNonNull(one.details().sheet()).version()));
  }

  /** Those of the sheets that this unit has since imported. */
  private List<Report> candidates(HubHistory atHub) throws Unplaced {
    List<Report> all = new ArrayList<>();
    for (Series sheet : laterSheets().map(Series::of).distinct().toList()) {
      all.addAll(atHub.candidatesOf(sheet));
    }
    return all;
  }

  private Stream<FieldRecord> laterSheets() {
    return later().filter(one -> one.op() == Op.SHEET && one.kind().equals(item.keys().kind()));
  }

  /** How much of the unit's log these counts cover. They must cover all else in the sum. */
  private long coveredBy(List<RecordId> counts, List<Part> others, boolean keepsAll)
      throws IOException, Unplaced {
    long least = END;
    for (RecordId id : counts) {
      Count count = Objects.requireNonNull(Objects.requireNonNull(own.get(id)).details().count());
      Map<Long, Long> sizes = new HashMap<>();
      boolean covers = placed && seen.own().size() <= 1;
      for (Entry log : count.covers()) {
        sizes.merge(log.unit(), log.size(), Math::min);
        covers &= log.unit() != self || known.mayHave(log);
      }
      least = Math.min(least, sizes.getOrDefault(self, 0L));
      if (!covers
          || (!keepsAll && least < kept.unbrokenFrom())
          || others.stream()
              .anyMatch(one -> one.position() >= sizes.getOrDefault(one.unit(), 0L))) {
        throw new Unplaced("this unit cannot tell which records came after its own count");
      }
    }
    return least;
  }

  /** A correction or a sheet may take away an amount that the unit has never seen. */
  private void requireOwnTargets(List<Part> others, boolean keepsAll) throws Unplaced {
    Set<Hash> versions = new HashSet<>();
    own.forEach((id, record) -> {
      SheetVersion sheet = record.details().sheet();
      if (sheet != null) {
        versions.add(sheet.version());
        versions.addAll(id.position() < had ? sheet.follows() : List.of());
      }
    });
    for (FieldRecord record : later().toList()) {
      SheetVersion sheet = record.details().sheet();
      boolean listsUnseen = !own.keySet().containsAll(record.supersedes());
      if (sheet != null && record.kind().equals(item.keys().kind())) {
        boolean replacesUnseen =
            listsUnseen || !sheet.replaces().isEmpty() || !versions.containsAll(sheet.follows());
        if (!keepsAll || (replacesUnseen && !others.isEmpty())) {
          throw new Unplaced("this unit has imported a sheet in place of rows that it cannot see");
        }
      } else if (listsUnseen && isInSum(record) && record.details().role() != RecordRole.CANCEL) {
        throw new Unplaced("this unit has corrected a record whose amount it cannot see");
      }
    }
  }

  /** Another unit's count leaves this one's part as it was, if what it covers adds up to zero. */
  private long pastLastZero() {
    long past = 0;
    BigInteger total = BigInteger.ZERO;
    for (Report one : countedAt(had).toList()) {
      total = Part.of(one).sum().add(one.op() == Op.ADD ? total : BigInteger.ZERO);
      past = total.signum() == 0 ? one.id().position() + 1 : past;
    }
    return past;
  }

  /**
   * The counted amounts, by the name or sheet under which another unit may have entered, counted or
   * ended them too.
   *
   * @param sureFrom where the subtractions start that no other unit has counted or undone
   */
  private Map<String, BigInteger> unsureAt(long ownSize, long sureFrom) {
    Map<String, BigInteger> amounts = new HashMap<>();
    for (Report add : countedAt(ownSize).filter(one -> one.op() == Op.ADD).toList()) {
      Details details = add.details();
      BigInteger amount = Part.of(add).sum();
      boolean isBare =
          add.nameOrRequestId().isEmpty() && details.row() == null && details.origin() == null;
      boolean isOwnAlone = details.role() == RecordRole.TAKE || (isBare && placed);
      if (!isOwnAlone || (amount.signum() < 0 && add.id().position() < sureFrom)) {
        String fact =
            !details.name().isEmpty()
                ? "name " + details.name()
                : details.row() != null ? "sheet " + details.row().sheet() : add.id().text();
        amounts.merge(fact, amount, BigInteger::add);
      }
    }
    return amounts;
  }

  /** The additions and counts, in the order and with the ids of the rewritten log. */
  private Stream<Report> countedAt(long ownSize) {
    return logs.rows(page -> new Query.History(item.keys(), page), ownSize).stream()
        .flatMap(row -> row instanceof Report one ? Stream.of(one) : Stream.empty())
        .filter(one -> one.series().equals(item.sum()) && one.status() == Report.Status.COUNTED)
        .sorted(Comparator.comparing(Report::id));
  }

  boolean tellsOfSum() {
    return !seen.isGlimpseOf(item) || !seen.parts(item).isEmpty();
  }

  private List<Part> partsAt(long ownSize) {
    return logs.rows(page -> new Query.Values(item.keys(), page), ownSize).stream()
        .flatMap(row -> row instanceof Result.Sum sum ? sum.parts().stream() : Stream.empty())
        .toList();
  }

  private List<RecordId> countsAt(long ownSize) {
    return logs.rows(page -> new Query.Counts(item.keys(), page), ownSize).stream()
        .flatMap(Result::ids)
        .map(logs::realId)
        .toList();
  }

  private Stream<FieldRecord> later() {
    return own.entrySet().stream()
        .filter(one -> one.getKey().position() >= had)
        .map(Map.Entry::getValue);
  }

  private boolean isOnKey(FieldRecord record) {
    return item.keys().contains(Series.of(record));
  }

  private boolean isInSum(FieldRecord record) {
    return Series.of(record).equals(item.sum());
  }

  private static BigInteger total(List<Part> parts) {
    return parts.stream().map(Part::sum).reduce(BigInteger.ZERO, BigInteger::add);
  }

  private static long count(List<Part> parts) {
    return parts.stream().mapToLong(Part::count).sum();
  }
}
