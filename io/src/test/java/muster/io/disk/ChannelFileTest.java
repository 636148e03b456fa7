package muster.io.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChannelFileTest {
  @Test
  void aCallThatTheJdkLeavesUnfinishedIsAwaitedThroughAnInterrupt() throws Exception {
    CompletableFuture<Integer> call = new CompletableFuture<>();
    FutureTask<String> caller =
        new FutureTask<>(() -> {
          Thread.currentThread().interrupt();
          return ChannelFile.resultOf(call) + " " + Thread.interrupted();
        });
    Thread thread = Thread.ofPlatform().start(caller);
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    call.complete(7);
    assertThat(caller.get()).isEqualTo("7 true");
  }

  @Test
  void anInterruptedVirtualThreadSyncsAndLeavesTheFileOpen(@TempDir Path temp) throws Exception {
    try (DiskFile file = FolderDisk.at(temp).open("file")) {
      FutureTask<Boolean> writer =
          new FutureTask<>(() -> {
            Thread.currentThread().interrupt();
            file.append(new byte[] {5});
            file.sync();
            return Thread.interrupted();
          });
      Thread.ofVirtual().start(writer);
      assertThat(writer.get()).isTrue();
      assertThat(file.read(0, 1)).containsExactly(5);
    }
  }
}
