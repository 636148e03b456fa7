package muster.hub.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import muster.hub.index.judge.QuerySource;
import org.junit.jupiter.api.Test;

/** A crowd of readers lend out their turns, and none gets its own back. */
class AnswerPlacesTest {
  private static final int READERS = 5 * AnswerPlaces.COUNT;

  private final CompletableFuture<Void> turns = new CompletableFuture<>();
  private final AtomicInteger made = new AtomicInteger();

  @Test
  void onlyAFewListsAreMadeMeanwhile() throws Exception {
    try (QuestionThreads questions = new QuestionThreads(() -> turns::join)) {
      assertFewAreMade(() -> questions.run(_ -> made.incrementAndGet()));
    }
  }

  @Test
  void onlyAFewLongReadsEndMeanwhile() throws Exception {
    LongReads reads = new LongReads(() -> turns::join);
    assertFewAreMade(() -> {
      AtomicBoolean first = new AtomicBoolean(true);
      return reads.run(_ -> {
        if (first.getAndSet(false)) {
          throw new QuerySource.SliceEnded();
        }
        return made.incrementAndGet();
      });
    });
  }

  private void assertFewAreMade(Supplier<Integer> read) throws Exception {
    List<FutureTask<Integer>> readers = new ArrayList<>();
    try {
      for (int i = 1; i <= READERS; i++) {
        readers.add(new FutureTask<>(read::get));
        Thread reader = Thread.ofVirtual().start(readers.getLast());
        while (reader.getState() != Thread.State.WAITING
            || made.get() < Math.min(i, AnswerPlaces.COUNT)) {
          Thread.sleep(1);
        }
      }
      assertThat(made).hasValue(AnswerPlaces.COUNT);
    } finally {
      turns.complete(null);
    }
    for (FutureTask<Integer> reader : readers) {
      assertThat(reader.get()).isPositive();
    }
  }
}
