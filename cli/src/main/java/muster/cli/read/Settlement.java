package muster.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import muster.client.read.KeyDoubt;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.CountTime;
import muster.proof.merge.Keys;
import muster.proof.merge.Result;
import muster.proof.merge.SeenSum;
import muster.proof.merge.Series;
import muster.proof.merge.SharedIds;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** The records that give one key a value, and leave it neither contested nor in doubt. */
final class Settlement {
  private static final byte[] NO_BLOB = {};

  private final Keys keys;
  private final Answer values;
  private final Answer doubts;
  private final Frontier frontier;
  private final Roster roster;
  private final String json;
  private final CountTime countTime;

  /**
   * Both answers are at that frontier, which has that roster. {@code json} is what is true, as of
   * {@code countTime}.
   */
  Settlement(
      Keys keys,
      Answer values,
      Answer doubts,
      Frontier frontier,
      Roster roster,
      String json,
      CountTime countTime) {
    this.countTime = countTime;
    this.frontier = frontier;
    this.roster = roster;
    this.json = json;
    this.keys = keys;
    this.values = values;
    this.doubts = doubts;
  }

  /**
   * The op of the value that is settled: {@code set}, or else {@code add} if it is in doubt, or
   * else null. A key with both has its sum settled first, if that is in doubt and the truth is a
   * number.
   */
  @Nullable Op op() {
    List<Result> open = openRows().toList();
    boolean isSum = hasValue(Op.ADD);
    if (hasValue(Op.SET)) {
      boolean sumFirst =
          isSum && isWhole() && open.stream().anyMatch(row -> row.series().op() == Op.ADD);
      return sumFirst ? Op.ADD : Op.SET;
    }
    if (open.isEmpty()) {
      return null;
    }
    boolean wasSum = isWhole() && open.stream().anyMatch(row -> isOwn(row, Op.ADD));
    return isSum || wasSum ? Op.ADD : open.getFirst().series().op();
  }

  private boolean hasValue(Op op) {
    return values.results().stream().anyMatch(row -> isOwn(row, op));
  }

  /** The candidates, and the records in doubt. */
  List<RecordId> superseded() {
    return superseded(_ -> true);
  }

  private List<RecordId> superseded(Predicate<Series> wanted) {
    return Stream.concat(values.results().stream().filter(isSettled()), open())
        .filter(row -> wanted.test(row.series()))
        .filter(row -> !(row instanceof Result.Log))
        .flatMap(Result::ids)
        .distinct()
        .toList();
  }

  /**
   * Under {@code set} the last record becomes the unit's word, and under {@code add} the first
   * makes up the difference. Each supersedes its share of the others. Look-alike sums are brought
   * to zero, and their own doubts are ended.
   */
  List<FieldRecord> records(Op op, long nowMillis) {
    List<FieldRecord> records = new ArrayList<>();
    Series own = new Series(keys.kind(), keys.text(), op);
    List<RecordId> ended = superseded(series -> !isLookAlikeSum(series));
    if (op == Op.ADD) {
      MalformedException.require(isWhole(), "a sum needs a whole number as --value");
      correct(sumOf(own, values), new BigInteger(json), ended, nowMillis, records);
    } else {
      shares(ended).forEach(share -> records.add(record(own, nowMillis, "", share, json, NO_BLOB)));
    }
    for (Series other :
        open().map(Result::series).filter(this::isLookAlikeSum).distinct().toList()) {
      correct(sumOf(other, doubts), BigInteger.ZERO, superseded(other::equals), nowMillis, records);
    }
    return records;
  }

  /** The first record says what it saw, so that any correction that it missed raises a doubt. */
  private void correct(
      Result.Sum sum,
      BigInteger truth,
      List<RecordId> doubted,
      long nowMillis,
      List<FieldRecord> records) {
    String state = Hash.of(new Encoder().hash(values.hash()).hash(doubts.hash())).hex();
    String amount = truth.subtract(sum.total()).toString();
    byte[] blob = SeenSum.of(sum.parts(), frontier, roster, countTime).encode();
    for (List<RecordId> share : shares(doubted)) {
      String id = "resolve:" + state.substring(0, SharedIds.CONTENT_DIGITS) + ":" + records.size();
      records.add(record(sum.series(), nowMillis, id, share, amount, blob));
      amount = "0";
      blob = NO_BLOB;
    }
  }

  /** At least one, and each fits a record. */
  private static List<List<RecordId>> shares(List<RecordId> ids) {
    return ids.isEmpty()
        ? List.of(ids)
        : ids.stream().gather(Gatherers.windowFixed(FieldRecord.MAX_SUPERSEDES)).toList();
  }

  /** It has no parts if the answer lacks it. */
  static Result.Sum sumOf(Series series, Answer answer) {
    for (Result row : answer.results()) {
      if (row instanceof Result.Sum sum && sum.series().equals(series)) {
        return sum;
      }
    }
    return new Result.Sum(series, List.of());
  }

  private boolean isLookAlikeSum(Series series) {
    return series.op() == Op.ADD && !keys.contains(series);
  }

  /** The doubts that are ended. */
  private Stream<Result> open() {
    return openRows().filter(isSettled());
  }

  private Stream<Result> openRows() {
    return doubts.results().stream().filter(KeyDoubt::isOpen);
  }

  /**
   * Of a key with a sum and a {@code set} value, the one that is not corrected is left as it is.
   */
  private Predicate<Result> isSettled() {
    Op other = op() == Op.ADD ? Op.SET : Op.ADD;
    return hasValue(other) ? row -> !isOwn(row, other) : _ -> true;
  }

  private boolean isOwn(Result row, Op op) {
    return row.series().op() == op && keys.contains(row.series());
  }

  boolean isWhole() {
    return json.matches("-?[0-9]+");
  }

  private static FieldRecord record(
      Series series,
      long timeMillis,
      String requestId,
      List<RecordId> supersedes,
      String value,
      byte[] blob) {
    return FieldRecord.of(
        series.kind(),
        series.key(),
        series.op(),
        timeMillis,
        requestId,
        supersedes,
        value.getBytes(UTF_8),
        blob);
  }
}
