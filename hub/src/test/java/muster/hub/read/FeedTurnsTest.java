package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class FeedTurnsTest {
  private final FeedTurns turns = new FeedTurns();
  private final CountDownLatch released = new CountDownLatch(1);

  @Test
  void pagesThatAreKnownOrTurnOutToBeSlowHoldNoOtherUp() throws Exception {
    List<FutureTask<Boolean>> slow = new ArrayList<>();
    CountDownLatch inQuickLine = new CountDownLatch(3);
    for (int follower = 0; follower < 150; follower++) {
      slow.add(startSlowPage(true, new CountDownLatch(1)));
    }
    for (int follower = 0; follower < 3; follower++) {
      slow.add(startSlowPage(false, inQuickLine));
    }
    inQuickLine.await();

    assertThat(turns.take(false, () -> "closed")).isEqualTo("closed");

    released.countDown();
    int foundSlow = 0;
    for (FutureTask<Boolean> page : slow.subList(150, 153)) {
      foundSlow += page.get() ? 1 : 0;
    }
    assertThat(foundSlow).as("those go in the slow line next time").isPositive();
  }

  private FutureTask<Boolean> startSlowPage(boolean known, CountDownLatch begun) {
    FutureTask<Boolean> page =
        new FutureTask<>(() ->
            turns.take(
                known,
                () -> {
                  try (FeedTurns.Work work = turns.begin()) {
                    begun.countDown();
                    released.await();
                    return work.isSlow();
                  }
                }));
    Thread.ofVirtual().start(page);
    return page;
  }
}
