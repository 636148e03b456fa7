package muster.cli.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import muster.client.read.KeyDoubt;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Mention;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.SeenSum;
import muster.proof.merge.Series;
import muster.proof.merge.SharedIds;
import org.jspecify.annotations.Nullable;

/** The records that give one key a value, and leave it neither contested nor in doubt. */
final class Settlement {
  private static final byte[] NO_BLOB = {};

  private final Keys keys;
  private final Answer values;
  private final Answer doubts;
  private final Map<Series, List<RecordId>> inLookAlikes;
  private final String json;

  /**
   * All that was read is at one frontier.
   *
   * @param inLookAlikes the records that are in doubt in each look-alike sum
   * @param json what is true
   */
  Settlement(
      Keys keys,
      Answer values,
      Answer doubts,
      Map<Series, List<RecordId>> inLookAlikes,
      String json) {
    this.inLookAlikes = inLookAlikes;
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
    boolean isSum = values.results().stream().anyMatch(Result.Sum.class::isInstance);
    if (isWhole()
        && open.stream()
            .anyMatch(row -> isSum ? row.series().op() == Op.ADD : isOwn(row, Op.ADD))) {
      return Op.ADD;
    }
    if (values.results().stream().anyMatch(Result.Latest.class::isInstance)) {
      return Op.SET;
    }
    return open.isEmpty() ? null : isSum ? Op.ADD : open.getFirst().series().op();
  }

  /** The candidates, and the records in doubt. */
  List<RecordId> superseded() {
    return Stream.concat(values.results().stream().filter(isSettled()), open())
        .flatMap(row ->
            switch (row) {
              case Result.Latest latest -> latest.mentions().stream().map(Mention::id);
              case Report report -> Stream.of(report.id());
              default -> Stream.empty();
            })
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
    if (op == Op.ADD) {
      MalformedException.require(isWhole(), "a sum needs a whole number as --value");
      Result.Sum sum = sumsIn(values).findAny().orElse(new Result.Sum(own, List.of()));
      correct(sum, new BigInteger(json), superseded(), nowMillis, records);
    } else {
      shares(superseded())
          .forEach(share -> records.add(record(own, nowMillis, "", share, json, NO_BLOB)));
    }
    for (Result.Sum sum : sumsIn(doubts).filter(one -> !isOwn(one, Op.ADD)).toList()) {
      List<RecordId> doubted = inLookAlikes.getOrDefault(sum.series(), List.of());
      if (KeyDoubt.isOpen(sum) || !doubted.isEmpty()) {
        correct(sum, BigInteger.ZERO, doubted, nowMillis, records);
      }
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
    byte[] blob = SeenSum.of(sum.parts()).encode();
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

  /** The records of that series which an answer lists. */
  static List<RecordId> recordsOf(Series series, Answer answer) {
    return answer.results().stream()
        .filter(row -> row.series().equals(series))
        .flatMap(row -> row instanceof Report report ? Stream.of(report.id()) : Stream.empty())
        .toList();
  }

  static Stream<Result.Sum> sumsIn(Answer answer) {
    return answer.results().stream()
        .filter(Result.Sum.class::isInstance)
        .map(Result.Sum.class::cast);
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
    return row -> !isOwn(row, other);
  }

  private boolean isOwn(Result row, Op op) {
    return row.series().op() == op && keys.contains(row.series());
  }

  private boolean isWhole() {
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
