package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import muster.api.print.AnswerLabel;
import muster.cli.shell.Output;
import muster.cli.source.Exports;
import muster.cli.source.Hubs;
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
  @Parameters(
      paramLabel = "HUB",
      arity = "1..*",
      description = {Hubs.DESCRIPTION, Exports.OR_EXPORTS})
  private List<Path> sources;

  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Exports exports = Exports.among(sources, output);
    if (exports != null) {
      return exports.readKinds(reads -> print(reads.label(), reads.kinds()));
    }
    return Hubs.use(
        sources.getFirst(),
        client -> {
          Reading first = client.kinds(null, ReadOptions.RECENT);
          return print(first, client.allKinds(first));
        });
  }

  private int print(Reading label, List<String> kinds) {
    output.result(
        AnswerLabel.json(label).putPOJO("kinds", kinds),
        Stream.concat(kinds.stream(), ReadingText.lines(label).stream()).toList());
    return ReadingText.exitCode(label);
  }
}
