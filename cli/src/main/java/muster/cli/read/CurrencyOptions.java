package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.cli.source.ShortProofFiles;
import muster.client.read.ReadOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code query} and {@code prove} that say which proof to read from. */
final class CurrencyOptions {
  @Option(
      names = "--at",
      paramLabel = "PROOFFILE",
      description = "Read at that proof's frontier. Exit 3 if the hub does not hold it.")
  private @Nullable Path at;

  @Option(
      names = "--max-age",
      paramLabel = "D",
      description = "Call the read complete only if checked within D. Tighter than the roster's.")
  private @Nullable Duration maxAge;

  @Option(
      names = "--fresh",
      paramLabel = "D",
      description = "Wait up to D (60s at most) for a proof as of the moment of asking.")
  private @Nullable Duration fresh;

  boolean isSet() {
    return at != null || maxAge != null || fresh != null;
  }

  ReadOptions toReadOptions(List<Path> sources, Output output) throws IOException {
    if (at == null) {
      return new ReadOptions(maxAge, checkedWait(fresh), null, null, null, null, false, false);
    }
    if (maxAge != null || fresh != null) {
      throw CommandFailure.badInput(
          "--at reads a fixed frontier, which has no age.", "Leave out --max-age and --fresh.");
    }
    return ReadOptions.RECENT.at(ShortProofFiles.frontierOf(at, sources, output));
  }

  static @Nullable Duration checkedWait(@Nullable Duration fresh) {
    if (fresh != null && fresh.compareTo(ReadOptions.MAX_FRESH) > 0) {
      throw CommandFailure.badInput(
          "A hub waits at most " + ReadOptions.MAX_FRESH.toSeconds() + "s for a fresh proof.",
          "Give a shorter --fresh, and ask again if it exits with 3.");
    }
    return fresh;
  }
}
