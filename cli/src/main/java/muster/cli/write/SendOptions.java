package muster.cli.write;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import muster.cli.shell.Output;
import muster.client.unit.UnitOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that writes. Declare it as {@code @Mixin SendOptions sending}. */
public final class SendOptions {
  private static final Duration USUAL_WAIT = Duration.ofSeconds(30);

  @Option(names = "--via", paramLabel = "HUB", description = "The name of the only hub to use.")
  private @Nullable String via;

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      description = "How long to wait for the records to be saved (default: 30s).")
  private @Nullable Duration wait;

  /** Checks the unit's folder and {@code --via}. Nothing is written yet. */
  public Submitter submitter(Path unitFolder, Output output) throws IOException {
    return new Submitter(unitFolder, UnitOptions.defaults(), via, patience(), output::progress);
  }

  /** Waits as long as the user asked for the records {@code [from, to)} to be saved. */
  public Sent await(Submitter submitter, long from, long to) throws IOException {
    return submitter.await(from, to, patience());
  }

  /** The same after a read. If that hub cannot save them, only {@code --wait} waits for it. */
  public Sent await(Submitter submitter, long from, long to, AskedHub read) throws IOException {
    return wait == null && read.saidItCannotSave()
        ? Sent.onceAccepted(time -> submitter.await(from, to, time), USUAL_WAIT)
        : await(submitter, from, to);
  }

  Duration patience() {
    return wait == null ? USUAL_WAIT : wait;
  }
}
