package muster.client.decision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.api.Finding;
import muster.client.input.RefusedException;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.Outbox;
import muster.client.outbox.OutboxInspector;
import muster.client.read.ApiException;
import muster.client.read.HubReads;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.unit.UnitFolder;
import muster.proof.field.ValueFields;
import muster.proof.file.Label;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;
import muster.proof.merge.Answer;
import muster.proof.merge.Comparison;
import muster.proof.merge.Filter;
import muster.proof.merge.Keys;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Refs;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.merge.TakeIds;
import muster.proof.merge.Trucks;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * Puts back the stock that a decision took. It names the takes, and adds nothing, so to cancel
 * twice, or at two units, gives the stock back once.
 */
public final class Cancellation {
  /** The kind that has an entry for each cancellation, keyed by its ref. */
  public static final String KIND = "cancellation";

  private static final String NOTICE = "\"cancelled\"";
  private static final Filter SUBTRACTIONS =
      Filter.NONE.and(ValueFields.WHOLE, Comparison.Operator.LESS, "0");

  /**
   * The records {@code [from, to)} are queued.
   *
   * @param refs as the cancelled decisions spell them
   * @param standingAt the units that were not named, and whose takes under the ref stand
   * @param receiptsChecked whether a complete read showed who has received goods under the ref
   */
  public record Cancelled(
      List<String> refs,
      List<Take> returned,
      List<String> standingAt,
      boolean receiptsChecked,
      long from,
      long to) {}

  /** Decisions that took stock, and their subtractions. */
  private record Taken(List<Report> decisions, List<Report> takes) {
    /** Those that count, or would after a carry, under a wider grant or in another's place. */
    List<Report> uncancelled() {
      Set<RecordId> identities = new HashSet<>();
      return takes.stream()
          .filter(take ->
              switch (take.status()) {
                case COUNTED -> true;
                case DENIED, EXCLUDED, DUPLICATE -> !take.superseded();
                case REPEAT, VOID -> false;
              })
          .sorted(Comparator.comparing(take -> take.status() == Report.Status.DUPLICATE))
          .filter(take -> identities.add(take.identity()))
          .toList();
    }

    /** The stock that comes back when those are cancelled. */
    List<Take> returned() {
      return uncancelled().stream()
          .filter(take -> take.status() != Report.Status.DUPLICATE)
          .map(Take::of)
          .toList();
    }

    /** Whether some of what the decisions took would come back, but not all. */
    boolean isPartial() {
      List<Item> returned = returned().stream().map(Take::item).toList();
      return !returned.isEmpty()
          && !decisions.stream()
              .flatMap(one -> Objects.requireNonNull(parsed(one)).take().stream())
              .allMatch(text -> returned.contains(Take.parse(text).item()));
    }

    Taken and(Taken more) {
      return new Taken(
          Stream.concat(decisions.stream(), more.decisions.stream()).toList(),
          Stream.concat(takes.stream(), more.takes.stream()).distinct().toList());
    }
  }

  private final OwnLog log;
  private final String ref;
  private final Set<String> takenBy;
  private final List<Item> despite;
  private final @Nullable String override;

  /** For a ref that one unit has used, and under which a complete read shows no receipt. */
  public Cancellation(OwnLog log, String ref) {
    this(log, ref, List.of(), List.of(), null);
  }

  /**
   * For any ref.
   *
   * @param takenBy the units whose takes come back. They must be named if several have used the
   *     ref, since those may be one truck or two.
   * @param despite the keys that have received goods under it, and keep them
   * @param override a reason to go ahead though other units' receipts cannot be seen
   */
  public Cancellation(
      OwnLog log, String ref, List<String> takenBy, List<Item> despite, @Nullable String override) {
    this.log = log;
    this.despite = List.copyOf(despite);
    this.override = override;
    if (override != null && (override.isBlank() || override.length() > Terms.MAX_CHARS)) {
      throw new RefusedException("The reason is blank or too long.", "Nothing was written.");
    }
    this.takenBy = new TreeSet<>(takenBy);
    if (ref.isBlank() || ref.getBytes(UTF_8).length > FieldRecord.MAX_KEY_BYTES) {
      throw new RefusedException("That is no ref.", "Give the one that the decision had.");
    }
    this.ref = ref;
  }

  /**
   * Queues the records that put the stock back.
   *
   * @param hub null to look only in the unit's outbox
   */
  public Cancelled cancel(@Nullable HubReads hub, Duration fresh) throws IOException {
    Map<String, Taken> byUnit = inOutbox();
    CheckedRead read = null;
    String unread = "no hub was asked.";
    if (hub != null) {
      try {
        read = readWith(byUnit, hub, fresh);
        byUnit = atHub(read, fresh, byUnit);
      } catch (IOException e) {
        // The hub is out of reach, or the token may not read decisions.
        if (byUnit.isEmpty() || !byUnit.keySet().containsAll(takenBy)) {
          throw e;
        }
        unread = String.valueOf(e.getMessage()).replace(" Nothing was written.", "");
      }
    }
    Taken taken = chosen(byUnit, hub != null);
    Finding<Map<String, String>> received =
        new Receipts(ref, taken.uncancelled(), despite).find(log, read, unread);
    requireUnreceived(received);
    boolean checked = received instanceof Finding.Absent;
    long nowMillis = log.nowMillis();
    Stream<FieldRecord> records =
        Stream.concat(
            taken.uncancelled().stream().map(take -> record(take, nowMillis)),
            taken.decisions.stream()
                .collect(toMap(Report::identity, one -> one, (one, _) -> one, LinkedHashMap::new))
                .values()
                .stream()
                .map(decision -> notice(decision, checked ? null : override, nowMillis)));
    Outbox.Span span = log.append(null, records.toList());
    List<String> others =
        standingAt(byUnit).filter(unit -> !takenBy.isEmpty() && !takenBy.contains(unit)).toList();
    List<String> refs = taken.decisions.stream().map(one -> one.series().key()).distinct().toList();
    return new Cancelled(refs, taken.returned(), others, checked, span.from(), span.to());
  }

  /** Goods that have arrived would be both there and back where they came from. */
  private void requireUnreceived(Finding<Map<String, String>> received) {
    if (received instanceof Finding.Found<Map<String, String>>(var amounts)) {
      List<String> each = new ArrayList<>();
      amounts.forEach((key, amount) -> each.add(amount + " at " + key));
      throw new RefusedException(
          "Goods have been received under %s: %s. To put them back would count them twice."
              .formatted(ref, String.join(", ", each)),
          "Nothing was written. If they came back, take them from there and add them here. If that"
              + " receipt is a mistake, withdraw it. If it is of another truck, give --despite "
              + String.join(" --despite ", amounts.keySet())
              + ".");
    } else if (received instanceof Finding.Unknown<?>(String why) && override == null) {
      throw new RefusedException(
          "This unit cannot see whether goods have been received under %s: %s".formatted(ref, why),
          "Nothing was written. Ask a hub whose copy is complete. Or, if you know that the goods"
              + " are still here, give --override REASON.");
    }
  }

  /**
   * Whether the decision at that position of this unit's log has been cancelled, as far as the
   * outbox and a hub show.
   */
  public boolean hasEnded(long position, Dispatcher.@Nullable HubOpener hub, Duration fresh)
      throws IOException {
    UnitFolder folder = log.folder();
    List<RecordId> ended = new ArrayList<>();
    KeptRecords.visit(
        folder.disk(),
        position,
        Long.MAX_VALUE,
        (record, _) -> ended.addAll(record.kind().equals(KIND) ? record.supersedes() : List.of()));
    Predicate<RecordId> isIt = id -> id.unit() == folder.self().id() && id.position() == position;
    try {
      if (hub != null && ended.stream().noneMatch(isIt)) {
        CheckedRead.of(hub.open(), List.of(), new OwnKnowledge(log, List.of()), fresh)
            .firstPage(Question.historyOf(KIND, ref))
            .reports()
            .filter(entry -> entry.status().stands())
            .forEach(entry -> ended.addAll(entry.supersedes()));
      }
    } catch (IOException _) {
      // Another unit's cancellation is then as unseen as any other news.
    }
    return ended.stream().anyMatch(isIt);
  }

  /** Whether a history of {@link #KIND}, or its doubts, list a cancellation of this very ref. */
  static boolean isAmong(String ref, Answer listed) {
    return listed.results().stream()
        .map(row -> row instanceof Result.Doubt doubt ? doubt.subject() : row)
        .anyMatch(row ->
            row instanceof Report entry
                && Refs.areOne(entry.series().key(), ref)
                && entry.status().stands()
                && !entry.supersedes().isEmpty()
                && entry.content().valueText().equals(NOTICE));
  }

  private Taken chosen(Map<String, Taken> byUnit, boolean askedHub) {
    List<String> unknown = takenBy.stream().filter(unit -> !byUnit.containsKey(unit)).toList();
    if (byUnit.isEmpty() || !unknown.isEmpty()) {
      throw new RefusedException(
          ref
              + " has taken no stock"
              + (unknown.isEmpty() ? "" : " at " + String.join(", ", unknown))
              + (askedHub ? "." : " that this unit's outbox shows."),
          "Nothing was written. Spell the ref as its decision does"
              + (askedHub ? "." : ", or give --hub."));
    }
    if (takenBy.isEmpty() && byUnit.size() > 1 && standingAt(byUnit).findAny().isPresent()) {
      List<String> each = new ArrayList<>();
      byUnit.forEach((unit, taken) -> each.add(unit + " (" + describe(taken) + ")"));
      throw new RefusedException(
          "%s has taken stock at several units: %s.".formatted(ref, String.join(", ", each)),
          "Nothing was written. Give --taken-by UNIT for each whose stock comes back.");
    }
    return byUnit.keySet().stream()
        .filter(unit -> takenBy.isEmpty() || takenBy.contains(unit))
        .map(byUnit::get)
        .reduce(Taken::and)
        .filter(taken -> !taken.uncancelled().isEmpty())
        .orElseThrow(() ->
            new RefusedException(ref + " has been cancelled already.", "Nothing was written."));
  }

  private static Stream<String> standingAt(Map<String, Taken> byUnit) {
    return byUnit.entrySet().stream()
        .filter(one -> !one.getValue().uncancelled().isEmpty())
        .map(Map.Entry::getKey);
  }

  private static String describe(Taken taken) {
    List<String> takes = taken.returned().stream().map(Take::text).toList();
    return takes.isEmpty() ? "cancelled already" : String.join(", ", takes);
  }

  private FieldRecord record(Report take, long nowMillis) {
    return FieldRecord.of(
        take.series().kind(),
        take.series().key(),
        Op.ADD,
        nowMillis,
        "",
        List.of(take.identity()),
        new byte[] {'0'},
        Trucks.waiving(despite.stream().map(item -> item.keys().text()).toList()),
        Details.NONE.withRole(RecordRole.CANCEL));
  }

  /**
   * A record of its own, since a cancel that lists anything but a take is in doubt after a count.
   * It spells the ref as the decision does, and its blob has the reason for an override.
   */
  private static FieldRecord notice(Report decision, @Nullable String reason, long nowMillis) {
    byte[] blob = Objects.requireNonNullElse(reason, "").getBytes(UTF_8);
    List<RecordId> ids = List.of(decision.identity());
    return FieldRecord.of(
        KIND, decision.series().key(), Op.LOG, nowMillis, "", ids, NOTICE.getBytes(UTF_8), blob);
  }

  private Map<String, Taken> inOutbox() throws IOException {
    Entry end = log.end();
    UnitFolder folder = log.folder();
    List<Report> found = new ArrayList<>();
    List<String> ids = Take.everyIdOf(ref);
    if (hasUsedAny(folder, ids)) {
      Predicate<String> subtracts = Take.subtractsFor(ref);
      KeptRecords.walk(
          folder.disk(),
          end.unit(),
          end.size(),
          (record, id) -> {
            if (subtracts.test(record.nameOrRequestId())
                || (ids.contains(record.requestId()) && isOfRef(Series.of(record)))) {
              found.add(Report.of(id, record, false, Report.Status.COUNTED, false));
            } else if (record.details().role() == RecordRole.CANCEL) {
              found.replaceAll(one ->
                  record.supersedes().contains(one.identity())
                      ? one.marked(Report.Status.VOID, true)
                      : one);
            }
          });
    }
    List<Report> takes = found.stream().filter(one -> one.op() == Op.ADD).toList();
    return !takes.isEmpty() && found.getFirst().op() == Op.LOG
        ? Map.of(folder.self().name(), new Taken(List.of(found.getFirst()), takes))
        : Map.of();
  }

  private static boolean hasUsedAny(UnitFolder folder, List<String> ids) throws IOException {
    for (String id : ids) {
      if (OutboxInspector.firstUse(folder.disk(), id) != null) {
        return true;
      }
    }
    return false;
  }

  /** A read that has all of this unit's takes. */
  private CheckedRead readWith(Map<String, Taken> own, HubReads hub, Duration fresh)
      throws IOException {
    Stream<Keys> taken =
        own.values().stream()
            .flatMap(one -> one.takes.stream())
            .map(take -> Take.of(take).item().keys());
    var known =
        new OwnKnowledge(
            log, Stream.concat(Stream.of(Keys.one(Decision.KIND, ref)), taken).toList());
    return CheckedRead.of(hub, List.of(), known, fresh);
  }

  /** By the name of the unit, which its successors share. */
  private Map<String, Taken> atHub(CheckedRead read, Duration fresh, Map<String, Taken> own)
      throws IOException {
    Map<String, Taken> byUnit = takenIn(read, own);
    // A lying hub could leave out one of a decision's takes, or call it cancelled.
    return byUnit.values().stream().anyMatch(Taken::isPartial)
        ? takenIn(read.confirming(fresh), own)
        : byUnit;
  }

  private Map<String, Taken> takenIn(CheckedRead read, Map<String, Taken> own) throws IOException {
    Map<String, Taken> byUnit = new TreeMap<>();
    for (Report decision : takingDecisions(ref, read)) {
      List<Report> takes = takesOf(decision, read);
      if (!takes.isEmpty()) {
        prove(decision, takes, read, own.values());
        String unit =
            Objects.requireNonNull(read.proof().roster().unit(decision.id().unit())).name();
        byUnit.merge(unit, new Taken(List.of(decision), takes), Taken::and);
      }
    }
    if (read.proof().label() != Label.COMPLETE
        && (byUnit.isEmpty() || !byUnit.keySet().containsAll(takenBy))) {
      throw new IOException(
          "The hub is provisional, and may lack what %s took. Nothing was written. Ask another hub, or try again later."
              .formatted(ref));
    }
    return byUnit;
  }

  /** Also repeats, spare copies and denied ones, since their takes may count. */
  static List<Report> takingDecisions(String ref, CheckedRead read) throws IOException {
    Set<String> spellings = new TreeSet<>(Set.of(ref));
    read.visit(
        Question.of(new Question.DoubtsOn(Decision.KIND, ref)),
        row -> spellings.add(row.series().key()));
    try {
      // A decision that has been cancelled is in no doubt, but the entry that says so is.
      read.visit(
          Question.of(new Question.DoubtsOn(KIND, ref)), row -> spellings.add(row.series().key()));
    } catch (ApiException e) {
      e.rethrowUnless(HttpURLConnection.HTTP_FORBIDDEN);
    }
    spellings.removeIf(spelling -> !Refs.areOne(spelling, ref));
    List<Report> taking = new ArrayList<>();
    for (String spelling : spellings) {
      taking.addAll(
          read.reports(Question.historyOf(Decision.KIND, spelling), Cancellation::tookStock));
    }
    return taking;
  }

  private static boolean tookStock(Report one) {
    return one.op() == Op.LOG
        && one.status() != Report.Status.EXCLUDED
        && Stream.ofNullable(parsed(one)).anyMatch(Decision::tookStock);
  }

  private boolean isOfRef(Series series) {
    return series.kind().equals(Decision.KIND) && Refs.areOne(series.key(), ref);
  }

  private List<Report> takesOf(Report decision, CheckedRead read) throws IOException {
    Roster roster = read.proof().roster();
    long writer = decision.id().unit();
    String spelling = decision.series().key();
    Predicate<String> subtracts = Take.subtractsFor(spelling);
    // A cut-off may fall among its takes, and the rest are then copies in a successor's log.
    List<Long> holders =
        roster.units().stream()
            .map(UnitInfo::id)
            .filter(unit -> unit == writer || roster.predecessors(unit).contains(writer))
            .toList();

    boolean searches = QueryVersion.latestAt(roster).isAtLeast(QueryVersion.V3);
    List<Report> takes = new ArrayList<>();
    for (String text : Objects.requireNonNull(parsed(decision)).take()) {
      Keys keys = Take.parse(text).item().keys();
      int before = takes.size();
      for (String unit : holders.stream().map(new Names(roster)::unit).toList()) {
        for (String start : Take.everyStartOf(spelling)) {
          read.visit(
              Question.of(new Question.RequestedOn(keys.kind(), keys.text(), unit, start)),
              row -> takes.add((Report) row));
        }
      }
      boolean noneStands = takes.size() == before;
      Predicate<Report> isMissed =
          take ->
              keys.contains(take.series())
                  && subtracts.test(take.nameOrRequestId())
                  && (take.status().stands()
                      ? holders.contains(take.id().unit())
                      : noneStands && take.id().unit() == writer)
                  && !takes.contains(take);
      // A restored unit may have taken under another spelling, whose decision is a repeat.
      String label = TakeIds.labelOf(spelling, new Series(keys.kind(), keys.text(), Op.ADD));
      if (searches) {
        takes.addAll(
            read.reports(
                Question.of(new Question.NamedOn(keys.kind(), keys.text(), label)), isMissed));
      }
      // Only a history lists one that is denied or excluded. It grows with the sum.
      if (noneStands || !searches) {
        Question history = Question.historyOf(keys.kind(), keys.text()).where(SUBTRACTIONS);
        takes.addAll(read.reports(history, isMissed));
      }
    }
    return takes.stream().distinct().toList();
  }

  /** Throws unless these are records of the ref and of one unit. The outbox vouches for its own. */
  private void prove(Report decision, List<Report> takes, CheckedRead read, Collection<Taken> own)
      throws IOException {
    Roster roster = read.proof().roster();
    long writer = decision.id().unit();
    Predicate<Report> isItsTake =
        take ->
            take.op() == Op.ADD
                // A take of 0.2 has no request id.
                && (take.requestId().isEmpty()
                    ? take.timeMillis() == decision.timeMillis()
                    : Take.subtractsFor(decision.series().key()).test(take.nameOrRequestId()))
                && (take.id().unit() == writer
                    || roster.predecessors(take.id().unit()).contains(writer));
    List<Report> kept =
        own.stream()
            .flatMap(one -> Stream.concat(one.decisions.stream(), one.takes.stream()))
            .toList();
    read.rows()
        .requireReports(
            Stream.concat(Stream.of(decision), takes.stream())
                .distinct()
                .filter(one -> !kept.contains(one.marked(Report.Status.COUNTED, false)))
                .toList());
    if (!isOfRef(decision.series()) || !takes.stream().allMatch(isItsTake)) {
      throw ProvedRows.falseAnswer("it lists a record of another ref or unit");
    }
  }

  private static @Nullable Decision parsed(Report record) {
    return Decision.parse(record.content().value().toArray());
  }
}
