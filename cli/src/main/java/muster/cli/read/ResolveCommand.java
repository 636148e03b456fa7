package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import muster.cli.CommandFailure;
import muster.cli.Exit;
import muster.cli.Output;
import muster.cli.write.Delivery;
import muster.client.input.CanonicalJson;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.Words;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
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

  @Mixin private Delivery delivery;
  @Mixin private Output output;

  private record Read(Reading reading, Settlement settlement) {}

  @Override
  public Integer call() throws IOException {
    String json = canonicalValue();
    CurrencyOptions.checkedWait(fresh);
    Read read = Hubs.use(hub, this::read);
    List<FieldRecord> records = records(read, json);
    int superseded = read.settlement().superseded().size();
    output.progress("Superseding " + Words.count(superseded, "candidate") + ".");
    int saving = delivery.deliver(unit, records, output).print(output);
    if (read.reading().complete()) {
      return saving;
    }
    output.progress(
        "The read was PROVISIONAL. A report that this hub lacks will contest it again.");
    return saving == Exit.DONE ? Exit.NOT_YET : saving;
  }

  private String canonicalValue() {
    try {
      return CanonicalJson.of(value);
    } catch (MalformedException e) {
      throw CommandFailure.badInput(
          "Bad --value: " + e.getMessage() + ".", "Write it like '{\"state\": \"open\"}'.");
    }
  }

  private Read read(HubClient client) throws IOException {
    Reading values =
        client.query(
            Question.ofKey(kind, key).canonicalOnly(), ReadOptions.RECENT.withFresh(fresh));
    Evidence signed = evidenceIn(values);
    Reading doubts =
        client.query(
            Question.of(new Question.DoubtsOn(kind, key)).withLimit(Page.MAX_LIMIT).canonicalOnly(),
            ReadOptions.RECENT.citing(Hash.fromHex(signed.proofHash())));
    return new Read(
        values,
        new Settlement(Keys.one(kind, key), answerIn(signed), answerIn(evidenceIn(doubts))));
  }

  private static Evidence evidenceIn(Reading reading) throws IOException {
    if (reading.evidence() == null) {
      throw new IOException(String.join(" ", reading.reasons()) + " Nothing was written.");
    }
    return reading.evidence();
  }

  private static Answer answerIn(Evidence evidence) {
    return Answer.decode(evidence.attested().answer().toArray());
  }

  private List<FieldRecord> records(Read read, String json) {
    Op op = read.settlement().op();
    if (op == null) {
      throw CommandFailure.badInput(
          "%s has no set value for %s %s, and no doubt about it, so there is nothing to settle."
              .formatted(read.reading().hub(), kind, key),
          "Check the kind and key, or report a first value with `muster append`.");
    }
    if (op == Op.ADD && !read.reading().complete()) {
      throw CommandFailure.failed(
          "The read was PROVISIONAL, so the sum to correct is not known. Nothing was written.",
          "Try again, or ask another hub.");
    }
    try {
      return read.settlement().records(op, json, System.currentTimeMillis());
    } catch (MalformedException e) {
      throw CommandFailure.badInput("Nothing was written: " + e.getMessage() + ".", "");
    }
  }
}
