package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThreadsTest {
  @Test
  void urgentTasksRunOnceInTheirOrderBeforeThoseThatWait() throws Exception {
    List<String> ran = new ArrayList<>();
    CompletableFuture<List<String>> all = new CompletableFuture<>();
    try (Threads threads = new Threads()) {
      threads.onLoop(() -> {
        threads.onLoop(() -> ran.add("waiting"));
        threads.onLoopFirst(() -> ran.add("urgent"));
        threads.onLoopFirst(() -> ran.add("also urgent"));
        threads.onLoop(() -> all.complete(List.copyOf(ran)));
      });

      assertThat(all.get()).containsExactly("urgent", "also urgent", "waiting");
    }
  }

  @Test
  void anUrgentTaskWakesAnIdleLoop() throws Exception {
    CompletableFuture<Boolean> onTheLoop = new CompletableFuture<>();
    try (Threads threads = new Threads()) {
      threads.onLoopFirst(() -> onTheLoop.complete(threads.loop().inEventLoop()));

      assertThat(onTheLoop.get()).isTrue();
    }
  }
}
