package muster.lab.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import java.nio.channels.Selector;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SlowMotionTest {
  private static final int FACTOR = 3;
  private static final long WAIT_MILLIS = 200;

  /** Prints how long each way of waiting took, and then all of them by the wall clock. */
  static final class Waits {
    private Waits() {}

    public static void main(String[] arguments) throws Exception {
      var loop =
          new MultiThreadIoEventLoopGroup(
              1, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
      Selector selector = Selector.open();
      long startMillis = System.currentTimeMillis();
      for (AutoCloseable waiting :
          List.<AutoCloseable>of(
              () -> Thread.sleep(WAIT_MILLIS),
              () -> LockSupport.parkUntil(System.currentTimeMillis() + WAIT_MILLIS),
              () -> selector.select(WAIT_MILLIS),
              () -> loop.schedule(() -> {}, WAIT_MILLIS, TimeUnit.MILLISECONDS).get())) {
        long startNanos = System.nanoTime();
        waiting.close();
        System.out.println("took " + (System.nanoTime() - startNanos) / 1_000_000);
      }
      System.out.println("took " + (System.currentTimeMillis() - startMillis));
      System.exit(0);
    }
  }

  /** Only lower bounds are checked, which a busy machine cannot break. */
  @Test
  void everyWaitIsWholeByTheSlowClocksAndLongerByTheRealOne() throws Exception {
    try (SlowMotion library = SlowMotion.build()) {
      long startNanos = System.nanoTime();
      Process child =
          library
              .java(FACTOR, 2, Waits.class.getName(), List.of())
              .redirectErrorStream(true)
              .start();
      List<Long> millis =
          new String(child.getInputStream().readAllBytes(), UTF_8)
              .lines()
              .filter(line -> line.startsWith("took "))
              .map(line -> Long.parseLong(line.substring("took ".length())))
              .toList();
      long realMillis = (System.nanoTime() - startNanos) / 1_000_000;

      assertThat(millis).hasSize(5).allMatch(took -> took >= WAIT_MILLIS - 2);
      assertThat(realMillis).isGreaterThanOrEqualTo(FACTOR * millis.getLast());
    }
  }
}
