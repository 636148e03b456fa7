package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.cli.write.AskedHub;
import muster.cli.write.SendOptions;
import muster.cli.write.Sent;
import muster.cli.write.Submitter;
import muster.cli.write.SubmitterLog;
import muster.client.decision.Cancellation;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.Item;
import muster.client.decision.Ruling;
import muster.client.decision.Terms;
import muster.client.outbox.IdInUseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster decide}. */
@Command(
    name = "decide",
    description = "Say go or no-go from one complete read, and record that with its proof.")
public final class DecideCommand implements Callable<Integer> {
  @Parameters(paramLabel = "UNITDIR", description = "The dispatcher's folder.")
  private Path unit;

  @Option(names = "--hub", paramLabel = "HUB", description = Hubs.DESCRIPTION)
  private @Nullable Path hub;

  @Option(names = "--ref", paramLabel = "REF", description = "Such as TRUCK-17.")
  private @Nullable String ref;

  @Option(
      names = "--cancel",
      paramLabel = "REF",
      description = "In place of a decision: put back the stock that this one took.")
  private @Nullable String cancel;

  @Option(
      names = "--taken-by",
      paramLabel = "UNIT",
      description = "With --cancel, if several units used the ref: whose take. May be repeated.")
  private List<String> takenBy = new ArrayList<>();

  @Option(
      names = "--require",
      paramLabel = "KIND:KEY:FIELD=VALUE",
      description =
          "Such as road:R12:state=open, road:R12:@age<=6h or supply:d3/water:>=100. May be repeated.")
  private List<String> requirements = new ArrayList<>();

  @Option(names = "--read", paramLabel = "KIND:KEY", description = "Put this value on record too.")
  private List<String> reads = new ArrayList<>();

  @Option(
      names = "--take",
      paramLabel = "KIND:KEY=N",
      description =
          "Require this much stock, and on a go or an override subtract it. May be repeated.")
  private List<String> takes = new ArrayList<>();

  @Option(
      names = "--override",
      paramLabel = "REASON",
      description =
          "Go ahead in spite of what cannot be known, and record that. A decision then exits with 4."
              + " With --cancel: although receipts of the goods cannot be seen.")
  private @Nullable String override;

  @Option(
      names = "--despite",
      paramLabel = "WHAT",
      description =
          "With --override: a --require or --take to waive though it is false. With --cancel: a"
              + " KIND:KEY that has received goods under the ref. May be repeated.")
  private List<String> despite = new ArrayList<>();

  @Option(
      names = "--one-hub",
      description = "Go on this hub's word, with no other hub's confirmation, and record that.")
  private boolean oneHub;

  @Option(
      names = "--fresh",
      paramLabel = "D",
      defaultValue = "5s",
      description = "How long to wait for a confirmed proof as of now (default: ${DEFAULT-VALUE}).")
  private Duration fresh;

  @Option(
      names = "--dry-run",
      description = "Say what the verdict would be. Record and take nothing.")
  private boolean dryRun;

  @Mixin private SendOptions sending;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    CurrencyOptions.checkedWait(fresh);
    if (cancel != null) {
      return cancel(cancel);
    }
    Terms terms = terms();
    try (Submitter submitter = sending.submitter(unit, output)) {
      AskedHub asked = new AskedHub(hub, submitter.folder());
      if (dryRun) {
        return tryOut(terms, submitter, asked);
      }
      Dispatcher.Recorded recorded;
      try (SubmitterLog log = new SubmitterLog(submitter, asked)) {
        recorded = new Dispatcher(unit, log).decide(terms, asked, fresh);
      }
      warnOfUnread(terms, recorded.ruling());
      // The verdict is shown once it is on this unit's disk: a truck need not wait for receipts.
      if (!output.json()) {
        DecisionText.lines(recorded.ruling(), Instant.now()).forEach(output::line);
        output.out().flush();
      }
      return finish(
          recorded.ruling(), sending.await(submitter, recorded.from(), recorded.to(), asked));
    } catch (IdInUseException e) {
      throw CommandFailure.badInput(
          String.valueOf(e.getMessage()),
          "Nothing was recorded. Another truck needs another --ref.");
    }
  }

  private int tryOut(Terms terms, Submitter submitter, AskedHub asked) throws IOException {
    Ruling ruling;
    try (SubmitterLog log = new SubmitterLog(submitter, asked)) {
      ruling = new Dispatcher(unit, log).dryRun(terms, asked, fresh);
    }
    warnOfUnread(terms, ruling);
    if (output.json()) {
      output.printApiJson(DecisionText.dryRunJson(ruling));
    } else {
      DecisionText.dryRunLines(ruling, Instant.now()).forEach(output::line);
    }
    return exitCode(ruling, Exit.DONE);
  }

  private void warnOfUnread(Terms terms, Ruling ruling) {
    terms.reads().stream()
        .map(Item::text)
        .filter(read -> !ruling.decision().read().contains(read))
        .forEach(
            read -> output.progress("This token may not read " + read + ", which is left out."));
  }

  private int cancel(String cancelled) throws IOException {
    if (ref != null || dryRun || !(requirements.isEmpty() && reads.isEmpty() && takes.isEmpty())) {
      throw CommandFailure.badInput(
          "--cancel takes no --ref, --require, --read, --take or --dry-run.",
          "Nothing was recorded. Make the new decision with a command of its own.");
    }
    List<Item> received;
    try {
      received = despite.stream().map(Item::parse).toList();
    } catch (IllegalArgumentException e) {
      throw CommandFailure.badInput(e.getMessage() + ".", "Nothing was recorded.");
    }
    try (Submitter submitter = sending.submitter(unit, output)) {
      AskedHub asked = new AskedHub(hub, submitter.folder());
      Cancellation.Cancelled done;
      try (SubmitterLog log = new SubmitterLog(submitter, asked)) {
        done =
            new Cancellation(log, cancelled, takenBy, received, override)
                .cancel(hub == null ? null : asked.open(), fresh);
      }
      done.returned().forEach(take -> output.progress("Putting back " + take.text() + "."));
      if (!done.receiptsChecked()) {
        output.progress(
            "warning: with no complete read, another depot may have received these goods unseen.");
      }
      for (String other : done.standingAt()) {
        output.progress(
            "warning: %s also took stock under this ref. That take stands.".formatted(other));
      }
      return sending.await(submitter, done.from(), done.to(), asked).print(output);
    }
  }

  private Terms terms() {
    if (ref == null && !dryRun) {
      throw CommandFailure.badInput("--ref is missing.", "Name the decision, such as TRUCK-17.");
    }
    if (!takenBy.isEmpty()) {
      throw CommandFailure.badInput("--taken-by goes with --cancel.", "Nothing was recorded.");
    }
    if (hub == null && override == null) {
      throw CommandFailure.badInput("--hub is missing.", "Only an --override can do without it.");
    }
    try {
      return Terms.parse(
              Objects.requireNonNullElse(ref, DecisionText.NO_REF),
              requirements,
              reads,
              takes,
              override)
          .withDespite(despite)
          .withOneHub(oneHub);
    } catch (IllegalArgumentException e) {
      throw CommandFailure.badInput(e.getMessage() + ".", "Nothing was decided or recorded.");
    }
  }

  private int finish(Ruling ruling, Sent sent) throws IOException {
    if (output.json()) {
      output.printApiJson(DecisionText.json(ruling).setAll(sent.json()));
    } else {
      output.line("Recorded by " + sent.summary());
    }
    return exitCode(ruling, sent.warnUnlessSaved(output));
  }

  private static int exitCode(Ruling ruling, int saving) {
    return switch (ruling.decision().verdict()) {
      case Decision.GO -> saving;
      case Decision.OVERRIDE -> saving == Exit.FAILED ? saving : Exit.OVERRIDDEN;
      default -> Exit.FAILED;
    };
  }
}
