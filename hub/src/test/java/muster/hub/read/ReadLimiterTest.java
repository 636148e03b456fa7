package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import muster.client.read.ApiException;
import org.junit.jupiter.api.Test;

class ReadLimiterTest {
  private final ReadLimiter turns = new ReadLimiter(1, 1, Duration.ofMillis(1));
  private final CountDownLatch go = new CountDownLatch(1);

  @Test
  void aReadBeyondTheLineIsRefusedAndThoseInItAreServed() throws Exception {
    FutureTask<String> working = startUntilWaiting(this::held);
    FutureTask<String> inLine = startUntilWaiting(() -> "second");

    assertThatThrownBy(() -> turns.take(() -> "third"))
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.httpStatus()).isEqualTo(503))
        .hasMessageContaining("ask another hub");
    assertThat(inLine).isNotDone();

    go.countDown();
    assertThat(working.get()).isEqualTo("first");
    assertThat(inLine.get()).isEqualTo("second");
    assertThat(turns.take(() -> "fourth")).isEqualTo("fourth");
  }

  @Test
  void aBurstBeyondTheLineIsServedInOrder() throws Exception {
    ReadLimiter bursty = new ReadLimiter(1, 1, Duration.ofHours(1));
    Queue<Integer> served = new ConcurrentLinkedQueue<>();
    List<FutureTask<?>> reads = new ArrayList<>(List.of(startUntilWaiting(bursty, this::held)));
    for (int read : List.of(1, 2, 3)) {
      reads.add(startUntilWaiting(bursty, () -> served.add(read)));
    }

    go.countDown();
    for (FutureTask<?> read : reads) {
      read.get();
    }
    assertThat(served).containsExactly(1, 2, 3);
  }

  @Test
  void aReadThatWaitsHoldsNobodyUp() throws Exception {
    FutureTask<String> waiting =
        startUntilWaiting(() -> {
          try (var _ = ReadLimiter.lend()) {
            return held();
          }
        });

    assertThat(turns.take(() -> "second")).isEqualTo("second");

    go.countDown();
    assertThat(waiting.get()).isEqualTo("first");
  }

  @Test
  void aFailedReadGivesItsTurnBack() throws Exception {
    ReadLimiter.Read<String> interrupted =
        () -> {
          try (var _ = ReadLimiter.lend()) {
            throw new InterruptedException();
          }
        };
    assertThatThrownBy(() -> turns.take(interrupted)).isInstanceOf(InterruptedException.class);

    FutureTask<String> working = startUntilWaiting(this::held);
    FutureTask<String> inLine = startUntilWaiting(() -> "second");
    assertThat(inLine).as("there is still only one turn").isNotDone();
    go.countDown();
    assertThat(working.get()).isEqualTo("first");
  }

  @Test
  void aReadInAnotherLinePassesAllButTheFirstOfAFullOne() throws Exception {
    ReadLimiter busy = new ReadLimiter(1, 3, Duration.ZERO);
    Queue<String> served = new ConcurrentLinkedQueue<>();
    List<FutureTask<?>> reads = new ArrayList<>(List.of(startUntilWaiting(busy, this::held)));
    for (int i = 0; i < 3; i++) {
      reads.add(startUntilWaiting(busy, () -> served.add("query")));
    }
    reads.add(startUntilWaiting(busy.otherLine(), () -> served.add("fresh")));

    go.countDown();
    for (FutureTask<?> read : reads) {
      read.get();
    }
    assertThat(served).containsExactly("query", "fresh", "query", "query");
  }

  private String held() throws InterruptedException {
    go.await();
    return "first";
  }

  private FutureTask<String> startUntilWaiting(ReadLimiter.Read<String> read) throws Exception {
    return startUntilWaiting(turns, read);
  }

  private static <T> FutureTask<T> startUntilWaiting(ReadLimiter line, ReadLimiter.Read<T> read)
      throws Exception {
    FutureTask<T> task = new FutureTask<>(() -> line.take(read));
    Thread thread = Thread.ofVirtual().start(task);
    while (thread.getState() != Thread.State.WAITING
        && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    return task;
  }
}
