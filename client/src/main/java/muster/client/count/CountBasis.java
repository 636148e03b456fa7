package muster.client.count;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import muster.client.input.RefusedException;
import muster.client.table.Table;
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
  private final List<Entry> checked;

  /** By key, the stocktakes that were written with {@code set}, which a count replaces. */
  private final Map<Keys, List<RecordId>> setAmounts;

  private CountBasis(
      Verdict.Valid proof, List<Entry> checked, Map<Keys, List<RecordId>> setAmounts) {
    this.proof = proof;
    this.covers =
        proof.frontier().entries().stream()
            .filter(entry -> entry.unit() != UnitId.ROSTER && entry.size() > 0)
            .toList();
    this.checked = checked;
    this.setAmounts = setAmounts;
  }

  /** From the file of any read or proof of this unit's cluster. */
  public static CountBasis of(ProofFile file, UnitFolder unit) {
    return switch (new Checker(unit.roster().cluster()).check(file)) {
      case Verdict.Valid valid -> of(file, valid);
      case Verdict.Invalid(String reason) ->
          throw new RefusedException(
              "That proof will not do: " + reason + ".",
              "Nothing was written. Name a file that `muster query -o` wrote before the counting.");
    };
  }

  static CountBasis of(ProofFile file, Verdict.Valid proof) {
    Map<Keys, List<RecordId>> setAmounts = new HashMap<>();
    for (Attested read : file.reads()) {
      if (read.attestation().hasQuery()
          && Query.decode(read.attestation().query().toArray()) instanceof Query.Values) {
        for (Result row : Answer.decode(read.answer().toArray()).results()) {
          if (row instanceof Result.Latest set
              && set.winner().content().mayBeWholeNumber(QueryVersion.LATEST)) {
            setAmounts.put(Keys.one(set.series().kind(), set.series().key()), set.ids().toList());
          }
        }
      }
    }
    return new CountBasis(proof, List.of(), setAmounts);
  }

  /** The same, with a person's word that all else which {@code now} has came after the counting. */
  CountBasis withRestLater(CountBasis now) {
    Set<Entry> unchanged = Set.copyOf(covers);
    return new CountBasis(
        proof,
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
        Stream.of(included, Table.tidy(included)).distinct().forEach(names::add);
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
    return proof.frontier().entriesOf(record.id().unit()).stream()
        .anyMatch(entry -> record.id().position() < entry.size());
  }

  List<RecordId> replacedBy(Stocktake found) {
    return setAmounts.getOrDefault(found.keys(), List.of());
  }

  /**
   * A row of a sheet can supersede nothing. For such a count, this gives the addition of 0 that
   * ends the key's stocktakes written with {@code set}, if it has any.
   */
  public List<FieldRecord> endingSetAmounts(UnitFolder unit, String kind, String key) {
    List<RecordId> ids = setAmounts.get(Keys.one(kind, key));
    if (ids == null) {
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
