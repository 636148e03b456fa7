package muster.cli.read;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import muster.api.print.AnswerLabel;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.cli.source.ProofFiles;
import muster.cli.source.Replaceable;
import muster.cli.transfer.WantedAttachments;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster prove}. */
@Command(name = "prove", description = "Write a proof of what a hub's copy holds.")
public final class ProveCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HUB", description = Hubs.DESCRIPTION)
  private Path hub;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      required = true,
      description = "Where to write the proof.")
  private Path file;

  @Option(
      names = "--attachments",
      description =
          "Also list in FILE.wanted the attachments that are not saved here, for `export --since`. Needs an audit token.")
  private boolean listsAttachments;

  @Mixin private CurrencyOptions currency;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Replaceable.PROOF.require(file);
    ReadOptions options = currency.toReadOptions(List.of(hub), output);
    Reading reading = Hubs.use(hub, client -> ProofFiles.startingFrom(file, client).prove(options));
    ProofFiles.writeIfAny(
        file, reading.evidence() == null ? List.of() : List.of(reading.evidence()), output);
    if (listsAttachments && reading.evidence() != null) {
      Path list = Hubs.useUntilWhole(hub, client -> WantedAttachments.write(client, file));
      output.progress("Wrote " + list + ". Keep that beside the proof.");
    }
    ObjectNode json = AnswerLabel.json(reading);
    json.putArray("results");
    output.result(json, ReadingText.lines(reading));
    return ReadingText.exitCode(reading);
  }
}
