package muster.client.count;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import muster.client.decision.CheckedRead;
import muster.client.decision.OwnKnowledge;
import muster.client.decision.OwnLog;
import muster.client.decision.ProvedRows;
import muster.client.input.RefusedException;
import muster.client.outbox.Outbox;
import muster.client.read.HubReads;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.unit.UnitFolder;
import muster.io.json.CanonicalJson;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Result;
import muster.proof.merge.Series;

/**
 * Gives one key a value, and leaves it neither contested nor in doubt. On a sum that is a count.
 * Other reports are superseded, and sums under look-alike keys are counted as zero.
 */
public final class Resolver {
  private static final int MAX_READS = 3;
  private static final int MAX_NAMED = 20;

  private final Keys keys;
  private final String json;
  private final Set<RecordId> seen;

  /** Unless {@code seen} is empty, nothing is superseded or counted that it does not show. */
  public Resolver(String kind, String key, String value, List<String> seen) {
    try {
      this.json = CanonicalJson.of(value);
    } catch (MalformedException e) {
      throw new RefusedException(
          "Bad value: " + e.getMessage() + ".", "Write it like '{\"state\": \"open\"}'.");
    }
    try {
      this.keys = Keys.one(kind, key);
      this.seen = seen.stream().map(RecordId::parse).collect(Collectors.toSet());
    } catch (IllegalArgumentException e) {
      throw new RefusedException("Nothing was written: " + e.getMessage() + ".", "");
    }
  }

  /** Reads the key with all that the unit has queued on it, and queues the records. */
  public Settled resolve(OwnLog log, HubReads hub, Duration fresh) throws IOException {
    long startMillis = log.nowMillis();
    for (int reads = 0; reads < MAX_READS; reads++) {
      OwnKnowledge known = new OwnKnowledge(log, List.of(keys));
      CheckedRead read = CheckedRead.of(hub, List.of(values(), doubts()), known, fresh);
      CountBasis basis = CountBasis.of(read.file(), read.proof());
      ReadWait during = ReadWait.since(startMillis, log, hub, basis);
      List<FieldRecord> records = records(log.folder(), read, basis, during);
      // Only a `set` record would bury what the unit has written meanwhile.
      Outbox.Span span =
          records.getFirst().op() == Op.SET
              ? known.appendUnless(known::bearsOn, records)
              : log.append(null, records);
      if (span != null) {
        return new Settled(span.from(), span.to(), basis.isComplete(), supersededBy(records));
      }
    }
    throw new IOException(
        "This unit keeps writing to the key. Nothing was written. Try again once it has stopped.");
  }

  private List<FieldRecord> records(
      UnitFolder unit, CheckedRead read, CountBasis basis, ReadWait during) throws IOException {
    List<Result> values = read.firstPage(values()).results();
    List<Result> doubted = doubted(read, doubts());
    Op countedOp = opOf(values, doubted);
    List<Result> reported = new ArrayList<>(values);
    // Pending records too must be settled, or no go would follow.
    if (read.proof().roster().hasPendingGrants()) {
      reported.addAll(read.firstPage(values().withPending()).results());
      doubted.addAll(doubted(read, doubts().withPending()));
    }
    Op op = countedOp == Op.SET && Stocktake.isWhole(json) ? opOf(reported, doubted) : countedOp;
    Stocktake found =
        op == Op.ADD ? Stocktake.parse(keys.kind(), keys.text(), json, List.of(), null) : null;
    boolean keepsSetValue =
        found != null && has(values, Op.SET) && basis.replacedBy(found).isEmpty();
    // A count ends the doubts on a sum. With no sum, they are on repeats, which are superseded.
    boolean hasNoSum = found == null && !has(values, Op.ADD);
    List<Result> targets =
        Stream.concat(reported.stream().filter(row -> isOwn(row, Op.SET)), doubted.stream())
            .distinct()
            .filter(row -> !(keepsSetValue && isOwn(row, Op.SET)))
            .filter(row -> row.series().op() != Op.ADD || (hasNoSum && isOwn(row, Op.ADD)))
            .toList();
    if (!Stream.concat(doubted.stream(), targets.stream())
        .allMatch(row -> keys.mayBe(row.series(), QueryVersion.LATEST))) {
      throw ProvedRows.falseAnswer("it has a row of another key");
    }
    read.rows().requireSeries(targets);
    targets.forEach(row -> basis.requireEnding(unit, row.series(), row.ids().toList()));
    List<RecordId> ended = targets.stream().flatMap(Result::ids).distinct().toList();
    List<Series> lookAlikes =
        doubted.stream()
            .map(Result::series)
            .filter(series -> series.op() == Op.ADD && !keys.contains(series))
            .distinct()
            .toList();
    List<SumHistory> counted =
        Stream.concat(Stream.of(own(Op.ADD)).filter(_ -> op == Op.ADD), lookAlikes.stream())
            .map(sum -> new SumHistory(read, sum))
            .toList();
    requireSeen(ended, counted, new Names(read.proof().roster()));

    // What the user has seen is part of the value, whatever its time.
    CountMoment now =
        found != null && seen.isEmpty()
            ? CountMoment.of(
                read,
                basis,
                during,
                Stream.concat(Stream.of(found), lookAlikes.stream().map(Resolver::noneOf)).toList())
            : new CountMoment(basis, new ReadWait.Moves(List.of()));
    BigInteger moved = now.moves().total();
    List<String> named = now.moves().lastOfEachUnit();

    List<FieldRecord> records = new ArrayList<>();
    for (List<RecordId> share : shares(ended)) {
      if (found == null) {
        records.add(record(op, json, during.toMillis(), share));
      } else if (records.isEmpty()) {
        records.add(
            now.basis().record(found.plus(moved).including(named), during.fromMillis(), share));
      } else {
        records.add(record(Op.ADD, "0", during.toMillis(), share));
      }
    }
    for (Series other : lookAlikes) {
      records.add(
          now.basis().record(noneOf(other).including(named), during.fromMillis(), List.of()));
    }
    return records;
  }

  /** The records and values in doubt. */
  private List<Result> doubted(CheckedRead read, Question doubts) throws IOException {
    List<Result> doubted = new ArrayList<>();
    read.visit(
        doubts,
        row -> {
          if (row instanceof Result.Doubt doubt) {
            doubted.add(doubt.subject());
          }
        });
    return doubted;
  }

  /** Of a key with both a {@code set} value and a sum that matters, a number settles the sum. */
  private Op opOf(List<Result> values, List<Result> doubted) {
    if (has(values, Op.SET)) {
      boolean sumMatters =
          doubted.stream().anyMatch(row -> row.series().op() == Op.ADD)
              || values.stream()
                  .anyMatch(row -> row instanceof Result.Sum sum && sum.total().signum() != 0);
      return sumMatters && has(values, Op.ADD) && Stocktake.isWhole(json) ? Op.ADD : Op.SET;
    }
    if (has(values, Op.ADD) || (has(doubted, Op.ADD) && Stocktake.isWhole(json))) {
      return Op.ADD;
    }
    if (doubted.isEmpty()) {
      throw new RefusedException(
          "%s %s has no set value, no sum and no doubt, so there is nothing to settle."
              .formatted(keys.kind(), keys.text()),
          "Check the kind and key, or report a first value with `muster append`.");
    }
    return doubted.getFirst().series().op();
  }

  private static Stocktake noneOf(Series lookAlike) {
    return new Stocktake(lookAlike.kind(), lookAlike.key(), BigInteger.ZERO);
  }

  private void requireSeen(List<RecordId> ended, List<SumHistory> counted, Names names)
      throws IOException {
    if (seen.isEmpty()) {
      return;
    }
    List<String> unseen = new ArrayList<>();
    ended.stream().filter(id -> !seen.contains(id)).map(RecordId::text).forEach(unseen::add);
    for (SumHistory sum : counted) {
      sum.unseen(seen).forEach(id -> unseen.add(names.unit(id.unit()) + " #" + id.position()));
    }
    if (!unseen.isEmpty()) {
      throw new RefusedException(
          "The key, or one that looks like it, has a report that is not among those seen: %s. Nothing was written."
              .formatted(String.join(", ", unseen.stream().limit(MAX_NAMED).toList())),
          "Read it again. `muster query --history` gives the ids of a sum's records. Give all those of a unit whose log has forked.");
    }
  }

  /** At least one, and each fits a record. */
  private static List<List<RecordId>> shares(List<RecordId> ids) {
    return ids.isEmpty()
        ? List.of(ids)
        : ids.stream().gather(Gatherers.windowFixed(FieldRecord.MAX_SUPERSEDES)).toList();
  }

  private static List<RecordId> supersededBy(List<FieldRecord> records) {
    return records.stream().flatMap(record -> record.supersedes().stream()).toList();
  }

  private FieldRecord record(Op op, String value, long timeMillis, List<RecordId> supersedes) {
    try {
      return FieldRecord.of(
          keys.kind(),
          keys.text(),
          op,
          timeMillis,
          "",
          supersedes,
          value.getBytes(UTF_8),
          new byte[0]);
    } catch (MalformedException e) {
      throw new RefusedException("Nothing was written: " + e.getMessage() + ".", "");
    }
  }

  private boolean has(List<Result> rows, Op op) {
    return rows.stream().anyMatch(row -> isOwn(row, op));
  }

  private boolean isOwn(Result row, Op op) {
    return row.series().equals(own(op));
  }

  private Series own(Op op) {
    return new Series(keys.kind(), keys.text(), op);
  }

  private Question values() {
    return Question.ofKey(keys.kind(), keys.text());
  }

  private Question doubts() {
    return Question.of(new Question.DoubtsOn(keys.kind(), keys.text())).withLimit(Page.MAX_LIMIT);
  }
}
