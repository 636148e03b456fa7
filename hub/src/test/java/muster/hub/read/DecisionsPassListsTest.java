package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import muster.client.read.ApiException;
import muster.hub.index.Caller;
import muster.hub.index.RandomLogs;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.protocol.node.Gathered;
import muster.protocol.node.Wanted;
import org.junit.jupiter.api.Test;

/** At the hub that a reader asks, lists and mirrors take nothing that a decision needs. */
class DecisionsPassListsTest {
  private final RandomLogs.Cut logs = new RandomLogs(0).upTo(0);
  private final Confirming neverAnswered = new Confirming(null, _ -> new CompletableFuture<>());

  @Test
  void listsThatWaitForSignaturesLeaveItAPlace() throws ApiException {
    Wanted list = wanted(Keys.all("road"));
    assertThatThrownBy(
            () -> {
              while (true) {
                var _ = neverAnswered.ask(list);
              }
            })
        .isInstanceOf(ApiException.class);

    assertThat(neverAnswered.ask(wanted(Keys.one("road", "R1")))).isNotDone();
  }

  @Test
  void aReaderThatHangsUpEndsItsRound() throws ApiException {
    CompletableFuture<Gathered> asked = neverAnswered.ask(wanted(Keys.all("road")));
    Caller reader = new Caller();
    reader.hangUp();

    reader.serve(() ->
        assertThatThrownBy(() -> Confirming.await(asked)).isInstanceOf(InterruptedException.class));

    assertThat(asked).isCancelled();
  }

  @Test
  void aMirrorThatIsBeingMadeGivesUpTheOnlyTurn() throws Exception {
    ReadLimiter turns = new ReadLimiter(1, 8, Duration.ZERO);
    CountDownLatch begun = new CountDownLatch(1);
    CountDownLatch passed = new CountDownLatch(1);
    try (var readers = Executors.newCachedThreadPool()) {
      Future<Boolean> mirror =
          readers.submit(() ->
              turns.take(() -> {
                Runnable giveWay = ReadLimiter.inSlices();
                begun.countDown();
                while (passed.getCount() > 0) {
                  giveWay.run();
                }
                return turns.isHeld();
              }));
      begun.await();

      turns.take(() -> {
        passed.countDown();
        return true;
      });

      assertThat(mirror.get()).isTrue();
    }
  }

  private Wanted wanted(Keys keys) {
    Bytes query = Bytes.of(new Query.Values(keys, Page.FIRST).encode());
    var answers = new Answers(List.of(query), List.of(Hash.ZERO));
    return new Wanted(logs.roster(), logs.frontier(), answers, 1, 10_000);
  }
}
