package muster.lab.large;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.lab.large.ExpectedAnswers.Row;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.crypto.Hash;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.log.Frontier;
import muster.proof.merge.Answer;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * A dispatcher that trusts nothing: each proof goes through the checker, and each answer is
 * compared with what was written. A method that asks returns the nanoseconds that the hub took.
 */
final class CheckingReader {
  static final ReadOptions FRESH = ReadOptions.RECENT.withFresh(Duration.ofSeconds(30));

  private final SoleHub hub;
  private final ExpectedAnswers truth;
  private final Checker checker;
  private String proofHash = "";
  private @Nullable Frontier proved;
  private long rowsChecked;
  private int asked;

  CheckingReader(Hash cluster, SoleHub hub, ExpectedAnswers truth) {
    this.hub = hub;
    this.truth = truth;
    this.checker = new Checker(cluster);
  }

  long rowsChecked() {
    return rowsChecked;
  }

  /** The frontier of the last proof. */
  Frontier proved() {
    return Objects.requireNonNull(proved);
  }

  /** Asks for a proof that is current as of now. */
  long prove() throws IOException {
    long startNanos = System.nanoTime();
    Reading reading = hub.client().prove(FRESH);
    long tookNanos = System.nanoTime() - startNanos;
    frontierOf(reading);
    return tookNanos;
  }

  long value(Series series, ReadOptions at) throws IOException {
    return value(hub.client(), series, at);
  }

  long valueThrough(HubClient client, Series series) throws IOException {
    return value(client, series, ReadOptions.RECENT);
  }

  /** Compares the records that a hub listed as changes with all that were written in between. */
  void checkChanges(List<JsonNode> listed, Frontier from, Frontier to, Predicate<Series> wanted) {
    List<Row> rows =
        listed.stream().map(Row::ofJson).sorted(Comparator.comparingInt(Row::unit)).toList();
    List<Row> expected =
        IntStream.range(0, Writers.UNITS)
            .boxed()
            .flatMap(unit ->
                LongStream.range(
                        from.entries().get(1 + unit).size(), to.entries().get(1 + unit).size())
                    .filter(position -> !Draw.isOfSurvey(position))
                    .mapToObj(position -> Row.of(Draw.at(unit, position))))
            .filter(row -> wanted.test(row.series()))
            .toList();
    if (!rows.equals(expected)) {
      throw new IllegalStateException("Wrong changes up to " + to);
    }
    rowsChecked += rows.size();
  }

  private long value(HubClient client, Series series, ReadOptions at) throws IOException {
    return ask(
        client,
        unlikeTheLast(Question.ofKey(series.kind(), series.key())),
        at,
        (sizes, limit) -> truth.rows(series, true, false, sizes, limit));
  }

  long history(Series series, ReadOptions at) throws IOException {
    return ask(
        hub.client(),
        unlikeTheLast(Question.historyOf(series.kind(), series.key())),
        at,
        (sizes, limit) -> truth.rows(series, true, true, sizes, limit));
  }

  long prefix(Series first, ReadOptions at) throws IOException {
    return ask(
        hub.client(),
        unlikeTheLast(Question.ofPrefix(first.kind(), first.key())),
        at,
        (sizes, limit) -> truth.rows(first, false, false, sizes, limit));
  }

  long unit(int unit, long from, ReadOptions at) throws IOException {
    return ask(
        hub.client(),
        Question.ofUnit("u" + unit, from).withLimit(100),
        at,
        (sizes, limit) ->
            LongStream.range(from, Math.min(sizes[unit], from + limit))
                .mapToObj(position -> Row.of(Draw.at(unit, position)))
                .toList());
  }

  /** A hub keeps its large answers. With another limit each time, it must ask its index. */
  private Question unlikeTheLast(Question question) {
    return question.withLimit(750 + asked++ % 500);
  }

  /** {@code truth} gives the first rows of the right answer, for the logs' sizes and a limit. */
  private long ask(
      HubClient client,
      Question question,
      ReadOptions at,
      BiFunction<long[], Integer, List<Row>> truth)
      throws IOException {
    long startNanos = System.nanoTime();
    Reading reading = client.query(question.canonicalOnly(), at);
    long tookNanos = System.nanoTime() - startNanos;

    long[] sizes =
        frontierOf(reading).entries().stream().skip(1).mapToLong(entry -> entry.size()).toArray();
    Evidence evidence = Objects.requireNonNull(reading.evidence());
    Answer answer = Answer.decode(Objects.requireNonNull(evidence.answer()));
    List<Row> rows = answer.results().stream().flatMap(Row::in).toList();
    List<Row> expected = truth.apply(sizes, rows.size() + 1);
    boolean more = expected.size() > rows.size();
    if (!rows.equals(more ? expected.subList(0, rows.size()) : expected)
        || more != (answer.next() != null)) {
      throw new IllegalStateException("A wrong answer to " + question + " at " + reading.root());
    }
    rowsChecked += rows.size();
    return tookNanos;
  }

  Frontier frontierOf(Reading reading) throws IOException {
    Evidence evidence = reading.evidence();
    if (evidence == null || reading.provisional()) {
      throw new IOException("The hub's answer is provisional: " + reading.reasons());
    }
    if (!evidence.proofHash().equals(proofHash)) {
      byte[] proof =
          evidence.proof() != null
              ? evidence.proof()
              : hub.client().proof(evidence.attested().attestation().proof());
      Verdict verdict =
          checker.check(new ProofFile(Proof.fromBytes(proof), List.of(evidence.attested())));
      if (!(verdict instanceof Verdict.Valid valid)) {
        throw new IllegalStateException("The checker rejects a proof: " + verdict);
      }
      proofHash = evidence.proofHash();
      proved = valid.frontier();
    }
    return proved();
  }
}
