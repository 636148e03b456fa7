package muster.cli;

import java.util.Set;
import muster.api.DurationText;
import muster.client.read.HubClient;
import muster.io.disk.FolderLock;
import muster.proof.crypto.VerifyingKey;

/**
 * Sets up libraries on other threads while a short command parses its arguments. In a new JVM each
 * takes a twentieth to a tenth of a second.
 */
final class Preloading {
  private static final Set<String> READING =
      Set.of("query", "status", "kinds", "prove", "decide", "count", "resolve");
  private static final Set<String> WRITING =
      Set.of("append", "flush", "import", "decide", "count", "resolve");

  /** Any valid key would do. */
  private static final String BASE_POINT = "58" + "66".repeat(31);

  private Preloading() {}

  static void startFor(String command) {
    if (WRITING.contains(command) || command.equals("verify")) {
      start(() -> VerifyingKey.fromHex(BASE_POINT).prepare());
    }
    if (READING.contains(command) || WRITING.contains(command)) {
      start(HubClient::prepareJson);
      // The first BigDecimal works out large powers of five.
      start(() -> DurationText.parse("1s"));
    }
    if (WRITING.contains(command)) {
      start(FolderLock::prepare);
    }
    if (READING.contains(command)) {
      start(HubClient::prepareHttp);
    }
  }

  private static void start(Runnable setUp) {
    Thread.ofPlatform().daemon().name("preload").start(setUp);
  }
}
