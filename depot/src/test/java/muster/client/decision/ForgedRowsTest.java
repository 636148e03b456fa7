package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import muster.client.MemoryCluster;
import muster.client.MemoryUnit;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Part;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.tree.Peaks;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A hub that signs false answers to the questions that it was asked, to have a unit act on them.
 */
class ForgedRowsTest {
  private static final Keys R7 = Keys.one("road", "R7");
  private static final Keys WATER = Keys.one("supply", "water");
  private static final String ADD = "{'kind':'supply','key':'water','op':'add','value':%d}";

  @TempDir private Path temp;
  private MemoryCluster cluster;
  private MemoryUnit desk;
  private MemoryUnit depot;
  private RecordId closure;

  @BeforeEach
  void closeARoad() throws IOException {
    cluster = new MemoryCluster(temp);
    desk = cluster.enrol("desk");
    depot = cluster.enrol("depot");
    closure = depot.save("{'kind':'road','key':'R12','op':'set','value':'closed'}");
    depot.save("{'kind':'road','key':'R7','op':'set','value':'slow'}", ADD.formatted(500));
  }

  @Test
  void aCandidateCannotHaveTheIdOfAnotherRoadsClosure() {
    forge(Query.Values.class, this::withClosuresId);

    requireRefused(() -> desk.resolve(R7, 1));
  }

  @Test
  void norAStocktakeThatACountReplaces() throws IOException {
    depot.save("{'kind':'supply','key':'water','op':'set','value':430}");
    forge(Query.Values.class, this::withClosuresId);

    requireRefused(() -> desk.count(WATER, 420));
  }

  @Test
  void aTrueRowOfAnotherKeyIsNoLookAlike() {
    Result stock =
        new Result.Sum(
            new Series("supply", "water", Op.ADD),
            List.of(new Part(closure.unit(), BigInteger.TEN, 1, 2, 0)));
    for (Result row : List.of(stock, history(Keys.one("road", "R12")).getFirst())) {
      tell(Query.Doubts.class, _ -> List.of(new Result.Doubt(Cause.LOOK_ALIKE, row)));

      requireRefused(() -> desk.resolve(R7, "\"open\""));
    }
  }

  @Test
  void aCancellationSupersedesNoClosureInThePlaceOfATakeOrADecision() throws IOException {
    depot.takes("T1", WATER, 100);
    depot.flush();
    for (var query : List.of(Query.Requested.class, Query.History.class)) {
      forge(query, row -> madeUp(((Report) row).toBlankRecord().copyOf(closure)));
      requireRefused(() -> desk.cancel("T1"));

      forge(query, row -> counted(closure, ((Report) row).toBlankRecord()));
      requireRefused(() -> desk.cancel("T1"));
    }
  }

  @Test
  void norTheTakeOfAnotherTruck() throws IOException {
    depot.takes("T1", WATER, 1);
    depot.flush();
    depot.takes("T2", WATER, 400);
    depot.flush();
    tell(Query.Requested.class, _ -> List.of(history(WATER).getLast()));

    requireRefused(() -> desk.cancel("T1"));
  }

  @Test
  void aDeliveryDuringACountIsAddedOnlyOnceAndAsItWasSigned() {
    whileItReads(100);
    tell(Query.History.class, rows -> Collections.nCopies(2, rows.getLast()));
    requireRefused(() -> desk.count(WATER, 500));

    whileItReads(100);
    forge(
        Query.History.class,
        row -> {
          Report real = (Report) row;
          byte[] more = {'9', '0', '0'};
          return counted(
              real.id(),
              FieldRecord.of(
                  "supply", "water", Op.ADD, real.timeMillis(), "", List.of(), more, new byte[0]));
        });
    requireRefused(() -> desk.count(WATER, 500));
  }

  private void whileItReads(int amount) {
    cluster.hub.duringNextRead(() -> depot.save(ADD.formatted(amount)));
  }

  private void requireRefused(ThrowingCallable command) {
    assertThatThrownBy(command)
        .isInstanceOf(IOException.class)
        .hasMessageFindingMatch("FALSE|does not hold record");
    assertThat(desk.end().size()).isZero();
  }

  private Result withClosuresId(Result row) {
    return row instanceof Result.Latest set
        ? new Result.Latest(
            set.series(),
            List.of(new Candidate(closure, set.winner().timeMillis(), set.winner().content())))
        : row;
  }

  /** Its id fits it, but it is in no log. */
  private Report madeUp(FieldRecord record) {
    return counted(
        new RecordId(closure.unit(), 0, Peaks.EMPTY.append(record.leafHash()).root()), record);
  }

  private static Report counted(RecordId id, FieldRecord record) {
    return Report.of(id, record, false, Report.Status.COUNTED, false);
  }

  private List<Result> history(Keys key) {
    return cluster.hub.view().answer(new Query.History(key, Page.FIRST)).results();
  }

  private void forge(Class<? extends Query> sort, UnaryOperator<Result> instead) {
    tell(sort, rows -> rows.stream().map(instead).toList());
  }

  private void tell(Class<? extends Query> sort, UnaryOperator<List<Result>> instead) {
    cluster.hub.lie((query, truth) ->
        sort.isInstance(query) ? new Answer(instead.apply(truth.results()), null) : truth);
  }
}
