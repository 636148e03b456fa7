package muster.protocol.runner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import muster.protocol.wire.Lane;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The disk answers when the test says so, and the link has room when it says so. */
class PullQueueTest implements PullQueue.Line {
  private final PullQueue queue = new PullQueue(this);
  private final Map<Long, Consumer<byte @Nullable []>> reading = new LinkedHashMap<>();
  private final Queue<Runnable> awaitingRoom = new ArrayDeque<>();
  private final List<Integer> sent = new ArrayList<>();

  @Test
  void answersLeaveInTheOrderOfTheirPullsThoughTheLaterIsReadFirst() {
    ask(2);
    answer(2);
    assertThat(sent).isEmpty();
    answer(1);
    assertThat(sent).containsExactly(1, 2);
  }

  @Test
  void aPullWithNoAnswerHoldsUpNoOther() {
    ask(3);
    answer(2);
    requireNonNull(reading.remove(1L)).accept(null);
    awaitingRoom.remove().run();
    answer(3);
    assertThat(sent).containsExactly(2, 3);
  }

  @Test
  void noMoreIsReadUntilAnAnswerHasNearlyLeft() {
    ask(5);
    answer(1);
    answer(2);
    assertThat(reading).isEmpty();
    awaitingRoom.remove().run();
    assertThat(reading).containsOnlyKeys(3L);
  }

  @Test
  void pastTheLimitTheOldestThatWaitsIsDropped() {
    ask(2 + Wire.MAX_PULLS + 1);
    answer(1);
    awaitingRoom.remove().run();
    assertThat(reading).containsOnlyKeys(2L, 4L);
  }

  @Test
  void nothingMoreIsReadForAConnectionThatHasEnded() {
    ask(3);
    queue.clear();
    answer(1);
    awaitingRoom.remove().run();
    assertThat(reading).containsOnlyKeys(2L);
  }

  @Override
  public void read(Pull pull, Consumer<byte @Nullable []> answered) {
    reading.put(pull.id(), answered);
  }

  @Override
  public void send(byte[] frame) {
    sent.add((int) frame[0]);
  }

  @Override
  public void whenUnder(int bytes, Runnable task) {
    awaitingRoom.add(task);
  }

  private void ask(int pulls) {
    for (int id = 1; id <= pulls; id++) {
      queue.add(new Pull(id, Lane.BULK, 1, List.of()));
    }
  }

  private void answer(long id) {
    requireNonNull(reading.remove(id)).accept(new byte[] {(byte) id});
  }
}
