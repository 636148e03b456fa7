package muster.client.count;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.decision.ProvedRows;
import muster.client.input.RefusedException;
import muster.client.input.TypedText;
import muster.client.read.HubReads;
import muster.client.unit.GrantCheck;
import muster.client.unit.UnitFolder;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.codec.MalformedException;
import muster.proof.file.Attested;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;

/**
 * What was on record before the counting began. A count covers all of that, and nothing else. The
 * proof need not be complete: a record that it lacks is added to the count, with a doubt.
 */
public final class CountBasis {
  private final Verdict.Valid proof;
  private final List<Entry> covers;
  private final Map<Long, Long> coveredSizes;
  private final List<Entry> checked;

  /** By key, the stocktakes that were written with {@code set}, which a count replaces. */
  private final Map<Keys, Result> setAmounts;

  private CountBasis(
      Verdict.Valid proof, List<Entry> covers, List<Entry> checked, Map<Keys, Result> setAmounts) {
    this.proof = proof;
    this.covers = covers;
    this.coveredSizes =
        covers.stream().collect(Collectors.toMap(Entry::unit, Entry::size, Math::max));
    this.checked = checked;
    this.setAmounts = setAmounts;
  }

  /**
   * From the file of any read or proof of this unit's cluster. If that is one hub's word, a count
   * from it supersedes nothing.
   */
  public static CountBasis of(ProofFile file, UnitFolder unit) {
    return unproved(file, unit).believingOnlyConfirmed();
  }

  /** The same for a count of one key, whose {@code set} value the hub may prove. */
  static CountBasis of(ProofFile file, UnitFolder unit, Keys key, HubReads hub) {
    CountBasis basis = unproved(file, unit);
    try {
      if (basis.proof.lacksConfirmation()) {
        new ProvedRows(hub, file.proof().hash(), basis.proof).requireSeries(basis.setAmountOf(key));
      }
      return basis;
    } catch (IOException _) {
      // A count from a proof needs no hub.
      return basis.believingOnlyConfirmed();
    }
  }

  private CountBasis believingOnlyConfirmed() {
    return proof.lacksConfirmation() ? new CountBasis(proof, covers, checked, Map.of()) : this;
  }

  private static CountBasis unproved(ProofFile file, UnitFolder unit) {
    return switch (new Checker(unit.roster().cluster()).check(file)) {
      case Verdict.Valid valid -> of(file, valid);
      case Verdict.Invalid(String reason) ->
          throw new RefusedException(
              "That proof will not do: " + reason + ".",
              "Nothing was written. Name a file that `muster query -o` wrote before the counting.");
    };
  }

  static CountBasis of(ProofFile file, Verdict.Valid proof) {
    Map<Keys, Result> setAmounts = new HashMap<>();
    for (Attested read : file.reads()) {
      if (read.attestation().hasQuery()
          && Query.decode(read.attestation().query().toArray()) instanceof Query.Values) {
        for (Result row : Answer.decode(read.answer().toArray()).results()) {
          if (row instanceof Result.Latest set
              && set.winner().content().mayBeWholeNumber(QueryVersion.LATEST)) {
            setAmounts.put(Keys.one(set.series().kind(), set.series().key()), set);
          }
        }
      }
    }
    List<Entry> logs =
        proof.frontier().entries().stream()
            .filter(entry -> entry.unit() != UnitId.ROSTER && entry.size() > 0)
            .toList();
    return new CountBasis(proof, logs, List.of(), setAmounts);
  }

  /** The same, but it covers nothing of those logs beyond these records. */
  CountBasis endingAt(Set<Entry> logs, List<Report> lasts) {
    Stream<Entry> whole = covers.stream().filter(log -> !logs.contains(log));
    Stream<Entry> ended =
        lasts.stream()
            .map(Report::id)
            .map(id -> new Entry(id.unit(), id.position() + 1, id.root()));
    return new CountBasis(
        proof, Stream.concat(whole, ended).distinct().sorted().toList(), checked, setAmounts);
  }

  /** The same, with a person's word that all else which {@code now} has came after the counting. */
  CountBasis withRestLater(CountBasis now) {
    Set<Entry> unchanged = Set.copyOf(covers);
    return new CountBasis(
        proof,
        covers,
        now.covers.stream().filter(entry -> !unchanged.contains(entry)).toList(),
        setAmounts);
  }

  /** What a count says that includes nothing further, such as a row of a sheet. */
  public Count plainCount() {
    return new Count(covers, List.of(), List.of(), checked);
  }

  Roster roster() {
    return proof.roster();
  }

  public boolean isComplete() {
    return proof.label() == Label.COMPLETE;
  }

  /** The count's record. It is never dated before the proof. */
  FieldRecord recordInPlaceOf(List<RecordId> mistyped, Stocktake found, long timeMillis) {
    return record(
        found,
        Math.max(timeMillis, asOfMillis()),
        Stream.concat(replacedBy(found).stream(), mistyped.stream()).distinct().toList());
  }

  FieldRecord record(Stocktake found, long timeMillis, List<RecordId> supersedes) {
    List<String> names = new ArrayList<>();
    List<RecordId> records = new ArrayList<>();
    for (String included : found.includes()) {
      try {
        records.add(RecordId.parse(included));
      } catch (MalformedException noRecordId) {
        // A name is stored tidied, and a request id as it was given.
        Stream.of(included, TypedText.tidy(included)).distinct().forEach(names::add);
      }
    }
    try {
      return FieldRecord.of(
          found.kind(),
          found.key(),
          Op.COUNT,
          timeMillis,
          "",
          supersedes,
          found.amount().toString().getBytes(UTF_8),
          new byte[0],
          Details.NONE.withCount(new Count(covers, names, records, checked)));
    } catch (MalformedException e) {
      throw new RefusedException("Nothing was written: " + e.getMessage() + ".", "");
    }
  }

  /** Whether the record's log was long enough to have it. */
  boolean reaches(Report record) {
    return record.id().position() < coveredSizes.getOrDefault(record.id().unit(), 0L);
  }

  List<RecordId> replacedBy(Stocktake found) {
    return setAmountIds(found.keys());
  }

  private List<RecordId> setAmountIds(Keys key) {
    return setAmountOf(key).stream().flatMap(Result::ids).toList();
  }

  /** The key's {@code set} value, if a count would replace it. */
  List<Result> setAmountOf(Keys key) {
    return Stream.ofNullable(setAmounts.get(key)).toList();
  }

  /**
   * A row of a sheet can supersede nothing. For such a count, this gives the addition of 0 that
   * ends the key's stocktakes written with {@code set}, if it has any.
   */
  public List<FieldRecord> endingSetAmounts(UnitFolder unit, String kind, String key) {
    List<RecordId> ids = setAmountIds(Keys.one(kind, key));
    if (ids.isEmpty()) {
      return List.of();
    }
    requireEnding(unit, new Series(kind, key, Op.SET), ids);
    return List.of(
        FieldRecord.of(kind, key, Op.ADD, asOfMillis(), "", ids, new byte[] {'0'}, new byte[0]));
  }

  /**
   * Refuses unless the unit may supersede these, by its roster or the proof's, if that is newer.
   */
  void requireEnding(UnitFolder unit, Series series, List<RecordId> ids) {
    Roster newer = proof.roster().size() > unit.roster().size() ? proof.roster() : unit.roster();
    GrantCheck.requireEnding(newer, unit.self().id(), series, ids);
  }

  /** A time that has passed, by the clocks of enough hubs to prove a read. */
  public long asOfMillis() {
    return Objects.requireNonNullElse(proof.currency().asOfMillis(), 0L);
  }
}
