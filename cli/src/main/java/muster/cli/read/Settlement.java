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
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Mention;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.merge.SharedIds;
import org.jspecify.annotations.Nullable;

/** The records that give one key a value, and leave it neither contested nor in doubt. */
final class Settlement {
  private final Keys keys;
  private final Answer values;
  private final Answer doubts;
  private final String json;

  /** Both answers are at one frontier, and {@code json} is what is true. */
  Settlement(Keys keys, Answer values, Answer doubts, String json) {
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
    if (isWhole() && open.stream().anyMatch(row -> isOwn(row, Op.ADD))) {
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
   * to zero.
   */
  List<FieldRecord> records(Op op, long nowMillis) {
    List<FieldRecord> records = new ArrayList<>();
    List<List<RecordId>> shares =
        superseded().stream().gather(Gatherers.windowFixed(FieldRecord.MAX_SUPERSEDES)).toList();
    Series own = new Series(keys.kind(), keys.text(), op);
    for (List<RecordId> share : shares.isEmpty() ? List.of(List.<RecordId>of()) : shares) {
      String value = op != Op.ADD ? json : records.isEmpty() ? difference() : "0";
      records.add(record(own, value, share, nowMillis, records.size()));
    }
    for (Result row : open().toList()) {
      if (row instanceof Result.Sum sum && !isOwn(sum, Op.ADD)) {
        String opposite = sum.total().negate().toString();
        records.add(record(sum.series(), opposite, List.of(), nowMillis, records.size()));
      }
    }
    return records;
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

  private String difference() {
    MalformedException.require(isWhole(), "a sum needs a whole number as --value");
    BigInteger difference = new BigInteger(json);
    for (Result row : values.results()) {
      difference = row instanceof Result.Sum sum ? difference.subtract(sum.total()) : difference;
    }
    return difference.toString();
  }

  /** If two units correct one sum at once, their {@link SharedIds} put it in doubt again. */
  private FieldRecord record(
      Series series, String value, List<RecordId> supersedes, long nowMillis, int index) {
    String state = Hash.of(new Encoder().hash(values.hash()).hash(doubts.hash())).hex();
    return FieldRecord.of(
        series.kind(),
        series.key(),
        series.op(),
        nowMillis,
        series.op() == Op.ADD
            ? "resolve:" + state.substring(0, SharedIds.CONTENT_DIGITS) + ":" + index
            : "",
        supersedes,
        value.getBytes(UTF_8),
        new byte[0]);
  }
}
