package muster.cli.read;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import muster.cli.CommandFailure;
import muster.cli.Exit;
import muster.cli.Output;
import muster.cli.write.Delivery;
import muster.client.input.CanonicalJson;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.Words;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster resolve}. */
@Command(name = "resolve", description = "Settle a contested key by superseding its candidates.")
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

  @Mixin private Delivery delivery;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    byte[] json = canonicalValue();
    CurrencyOptions.checkedWait(fresh);
    Reading reading =
        Hubs.use(hub, c -> c.query(Question.ofKey(kind, key), ReadOptions.RECENT.withFresh(fresh)));
    List<RecordId> candidates = candidates(reading);
    // The last of these becomes the unit's word, and each supersedes its share of the others.
    List<FieldRecord> records =
        candidates.stream()
            .gather(Gatherers.windowFixed(FieldRecord.MAX_SUPERSEDES))
            .map(share -> record(json, share))
            .toList();
    output.progress("Superseding " + Words.count(candidates.size(), "candidate") + ".");
    int saving = delivery.deliver(unit, records, output).print(output);
    if (reading.complete()) {
      return saving;
    }
    output.progress(
        "The read was PROVISIONAL. A report that this hub lacks will contest it again.");
    return saving == Exit.DONE ? Exit.NOT_YET : saving;
  }

  private byte[] canonicalValue() {
    try {
      return CanonicalJson.of(value).getBytes(StandardCharsets.UTF_8);
    } catch (MalformedException e) {
      throw CommandFailure.badInput(
          "Bad --value: " + e.getMessage() + ".", "Write it like '{\"state\": \"open\"}'.");
    }
  }

  private List<RecordId> candidates(Reading reading) {
    List<RecordId> ids =
        reading.results().stream()
            .flatMap(result -> result.path("candidates").valueStream())
            .map(candidate -> RecordId.parse(candidate.path("record_id").asText()))
            .toList();
    if (ids.isEmpty()) {
      throw CommandFailure.badInput(
          "%s has no set value for %s %s, so there is nothing to settle."
              .formatted(reading.hub(), kind, key),
          "Check the kind and key, or report a first value with `muster append`.");
    }
    return ids;
  }

  private FieldRecord record(byte[] json, List<RecordId> candidates) {
    try {
      long nowMillis = System.currentTimeMillis();
      return FieldRecord.of(kind, key, Op.SET, nowMillis, "", candidates, json, new byte[0]);
    } catch (MalformedException e) {
      throw CommandFailure.badInput("Nothing was written: " + e.getMessage() + ".", "");
    }
  }
}
