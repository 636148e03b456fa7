package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import muster.api.Times;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.cli.source.ProofFiles;
import muster.cli.write.AskedHub;
import muster.cli.write.SendOptions;
import muster.cli.write.Sent;
import muster.cli.write.Submitter;
import muster.cli.write.SubmitterLog;
import muster.client.count.Adoption;
import muster.client.count.CountRequest;
import muster.client.count.Counter;
import muster.client.count.Settled;
import muster.client.count.Stocktake;
import muster.client.read.HubReads;
import muster.proof.codec.MalformedException;
import muster.proof.file.ProofFile;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster count}. */
@Command(
    name = "count",
    description = "Say how much there is of a sum, as found on the shelf.",
    footer = {
      "",
      "If stock may move while you count, take a proof first:",
      "  muster query HUB --kind supply --key depot-3/water -o before.proof",
      "  muster count UNIT --seen before.proof --value 200"
    })
public final class CountCommand implements Callable<Integer> {
  @Parameters(paramLabel = "UNITDIR", description = "The folder of the unit that records it.")
  private Path unit;

  @Option(names = "--hub", paramLabel = "HUB", description = Hubs.DESCRIPTION)
  private @Nullable Path hub;

  @Option(
      names = "--kind",
      paramLabel = "K",
      description = "The key's kind (default: the proof's).")
  private @Nullable String kind;

  @Option(names = "--key", paramLabel = "KEY", description = "The key (default: the proof's).")
  private @Nullable String key;

  @Option(names = "--value", paramLabel = "N", description = "What was found.")
  private @Nullable String value;

  @Option(
      names = "--adopt",
      paramLabel = "PROOF",
      description =
          "After an upgrade: end the doubt on each sum that this earlier proof was sure of.")
  private @Nullable Path adopt;

  @Option(
      names = "--seen",
      paramLabel = "PROOF",
      description = "A proof from before the counting began. Without it, the count is of now.")
  private @Nullable Path seen;

  @Option(
      names = "--includes",
      paramLabel = "NAME",
      description =
          "The name, id, ref or record id of a later record whose goods were counted. May be repeated.")
  private List<String> includes = new ArrayList<>();

  @Option(
      names = "--rest-later",
      description = "All else that the hub has got since --seen came after the counting.")
  private boolean restLater;

  @Option(
      names = "--replaces",
      paramLabel = "RECORD_ID",
      description = "With --seen: a mistyped count, which this one corrects. May be repeated.")
  private List<String> replaces = new ArrayList<>();

  @Option(
      names = "--time",
      paramLabel = "TIME",
      description = "With --seen: when the counting ended, in ISO 8601 (default: now).")
  private @Nullable String time;

  @Option(
      names = "--fresh",
      paramLabel = "D",
      defaultValue = "5s",
      description = "How long to wait for a proof as of now (default: ${DEFAULT-VALUE}).")
  private Duration fresh;

  @Mixin private SendOptions sending;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    CurrencyOptions.checkedWait(fresh);
    if (adopt != null) {
      return adopt(adopt);
    }
    CountRequest request = request();
    try (Submitter submitter = sending.submitter(unit, output)) {
      AskedHub asked = new AskedHub(hub, submitter.folder());
      Settled counted;
      try (SubmitterLog log = new SubmitterLog(submitter, asked)) {
        Counter counter = new Counter(log);
        counted =
            hub == null
                ? counter.count(request, null, fresh)
                : asked.use(client -> counter.count(request, client, fresh));
      }
      Sent sent = sending.await(submitter, counted.from(), counted.to(), asked);
      int saving = sent.print(output);
      if (hub != null && sent.saved()) {
        tellDoubts(submitter, request.found(), hub);
      }
      return saving;
    }
  }

  private CountRequest request() throws IOException {
    if (value == null) {
      throw CommandFailure.badInput("--value is missing.", "Say how much was found.");
    }
    try {
      ProofFile before = seen == null ? null : ProofFiles.read(seen);
      return new CountRequest(
          Stocktake.parse(kind, key, value, includes, before),
          before,
          restLater,
          time == null ? null : Times.ISO_UTC.millis(time),
          replaces.stream().map(RecordId::parse).toList());
    } catch (MalformedException e) {
      throw unreadable(e);
    }
  }

  private static CommandFailure unreadable(MalformedException cause) {
    return CommandFailure.badInput("Nothing was written: " + cause.getMessage() + ".", "");
  }

  private int adopt(Path proof) throws IOException {
    boolean alone =
        Stream.of(kind, key, value, seen, time).allMatch(Objects::isNull)
            && includes.isEmpty()
            && replaces.isEmpty()
            && !restLater;
    if (hub == null || !alone) {
      throw CommandFailure.badInput("--adopt needs --hub, and takes no count of its own.", "");
    }
    try (Submitter submitter = sending.submitter(unit, output)) {
      Adoption.Adopted done;
      try (SubmitterLog log = new SubmitterLog(submitter)) {
        done =
            Hubs.use(hub, client -> new Adoption(ProofFiles.read(proof)).adopt(log, client, fresh));
      } catch (MalformedException e) {
        throw unreadable(e);
      }
      for (Keys sum : done.leftOut()) {
        output.progress(sum.kind() + ":" + sum.text() + " stays in doubt until someone counts it.");
      }
      return sending.await(submitter, done.from(), done.to()).print(output);
    }
  }

  private void tellDoubts(Submitter submitter, Stocktake found, Path hubFolder) {
    try (SubmitterLog log = new SubmitterLog(submitter)) {
      HubReads client = Hubs.use(hubFolder, opened -> opened);
      Counter.advice(new Counter(log).doubts(found.keys(), client, fresh))
          .forEach(output::progress);
    } catch (IOException e) {
      output.progress(
          "The count is saved, but the key could not be read again. Query it for doubts.");
    }
  }
}
