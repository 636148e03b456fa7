package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import muster.api.Words;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.cli.write.AskedHub;
import muster.cli.write.SendOptions;
import muster.cli.write.Sent;
import muster.cli.write.Submitter;
import muster.cli.write.SubmitterLog;
import muster.client.count.Resolver;
import muster.client.count.Settled;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster resolve}. */
@Command(name = "resolve", description = "Say what is true of a key that is contested or in doubt.")
public final class ResolveCommand implements Callable<Integer> {
  @Parameters(paramLabel = "UNITDIR", description = "The folder of the unit that settles it.")
  private Path unit;

  @Option(names = "--hub", required = true, paramLabel = "HUB", description = Hubs.DESCRIPTION)
  private Path hub;

  @Option(names = "--kind", required = true, paramLabel = "K", description = "The key's kind.")
  private String kind;

  @Option(names = "--key", required = true, paramLabel = "KEY", description = "The key.")
  private String key;

  @Option(names = "--value", required = true, paramLabel = "JSON", description = "What is true.")
  private String value;

  @Option(
      names = "--fresh",
      paramLabel = "D",
      defaultValue = "5s",
      description = "How long to wait for all the candidates (default: ${DEFAULT-VALUE}).")
  private Duration fresh;

  @Option(
      names = "--seen",
      paramLabel = "RECORD_ID",
      description =
          "A candidate that you have read. With any, one that has come since stops the command. May be repeated.")
  private List<String> seen = new ArrayList<>();

  @Mixin private SendOptions sending;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Resolver resolver = new Resolver(kind, key, value, seen);
    CurrencyOptions.checkedWait(fresh);
    try (Submitter submitter = sending.submitter(unit, output)) {
      AskedHub asked = new AskedHub(hub, submitter.folder());
      Settled resolution;
      try (SubmitterLog log = new SubmitterLog(submitter, asked)) {
        resolution = asked.use(client -> resolver.resolve(log, client, fresh));
      }
      output.progress(
          "Superseding " + Words.count(resolution.superseded().size(), "candidate") + ".");
      return finish(
          resolution, sending.await(submitter, resolution.from(), resolution.to(), asked));
    }
  }

  private int finish(Settled resolution, Sent sent) throws IOException {
    int saving = sent.print(output);
    if (resolution.complete()) {
      return saving;
    }
    output.progress(
        "The read was PROVISIONAL. A report that this hub lacks will contest it again.");
    return saving == Exit.DONE ? Exit.NOT_YET : saving;
  }
}
