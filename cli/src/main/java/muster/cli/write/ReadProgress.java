package muster.cli.write;

import java.time.Duration;
import java.util.function.LongConsumer;
import muster.cli.shell.Output;

/** Says every two seconds how much of a long input has been checked. */
public final class ReadProgress implements LongConsumer {
  private static final long EVERY_NANOS = Duration.ofSeconds(2).toNanos();

  private final Output output;
  private long saidAtNanos = System.nanoTime();

  public ReadProgress(Output output) {
    this.output = output;
  }

  @Override
  public void accept(long count) {
    if (count % 1024 == 0 && System.nanoTime() - saidAtNanos >= EVERY_NANOS) {
      saidAtNanos = System.nanoTime();
      output.progress("%,d records checked".formatted(count));
    }
  }
}
