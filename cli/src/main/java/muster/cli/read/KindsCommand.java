package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import muster.cli.Output;
import muster.client.print.AnswerLabel;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code muster kinds}. */
@Command(
    name = "kinds",
    description = "List the kinds of record that a hub holds and the token may read.")
public final class KindsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HUB", description = Hubs.DESCRIPTION)
  private Path hub;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    return Hubs.use(
        hub,
        client -> {
          Reading first = client.kinds(null, ReadOptions.RECENT);
          List<String> kinds = client.allKinds(first);
          if (output.json()) {
            output.printJson(AnswerLabel.json(first).putPOJO("kinds", kinds));
          } else {
            kinds.forEach(output::line);
            ReadingText.lines(first).forEach(output::line);
          }
          return ReadingText.exitCode(first);
        });
  }
}
