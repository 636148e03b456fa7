package muster.cli.transfer;

import java.time.Duration;
import muster.api.Words;
import muster.cli.shell.Output;

/** Says every two seconds how far a long transfer has got. */
final class Pace {
  private static final long EVERY_NANOS = Duration.ofSeconds(2).toNanos();

  private final Output output;
  private long saidAtNanos = System.nanoTime();

  Pace(Output output) {
    this.output = output;
  }

  void reached(long records, long bytes) {
    if (System.nanoTime() - saidAtNanos >= EVERY_NANOS) {
      saidAtNanos = System.nanoTime();
      output.progress(Words.count(records, "record") + " so far, " + Words.megabytes(bytes));
    }
  }
}
