package muster.cli.write;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.Hubs;
import muster.client.attach.AttachmentFolder;
import muster.client.carry.Rewriter;
import muster.client.carry.SuccessorCarry;
import muster.client.outbox.Outbox.Span;
import muster.client.unit.UnitFolder;
import muster.depot.phone.InheritedForms;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster carry}. */
@Command(
    name = "carry",
    description = "Write records again, as copies, where the hubs can save them.",
    footer = {
      "",
      "With two folders, a revoked unit's records past its cut-off become its successor's first.",
      "With one, a unit whose log the hubs cannot take goes on from the end of its saved log."
    })
public final class CarryCommand implements Callable<Integer> {
  /** A short {@code --wait} is about the records, and must not keep them from being queued. */
  private static final Duration LEAST_HUB_WAIT = Duration.ofSeconds(30);

  @Parameters(index = "0", paramLabel = "OLDDIR", description = "The folder that has the records.")
  private Path oldFolder;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "NEWDIR",
      description = "The folder of its successor, if it is revoked.")
  private @Nullable Path newFolder;

  @Option(
      names = "--hub",
      paramLabel = "HUB",
      description = "Where to read what the old outbox lacks. " + Hubs.DESCRIPTION)
  private @Nullable Path hub;

  @Mixin private SendOptions sending;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    UnitFolder old = UnitFolder.read(oldFolder);
    Duration patience = Collections.max(List.of(sending.patience(), LEAST_HUB_WAIT));
    try (Submitter submitter =
        sending.submitter(newFolder == null ? oldFolder : newFolder, output)) {
      if (newFolder == null) {
        Rewriter.Rewritten done =
            Rewriter.rewrite(old, submitter.options(), patience, output::progress);
        if (!new AttachmentFolder(oldFolder).notes().isEmpty()) {
          return submitter
              .awaitWithAttachments(done.from(), done.to(), 0, sending.patience())
              .print(output);
        }
        return new Sent(oldFolder, done.from(), done.to(), done.status()).print(output);
      }
      Path hubFolder = hub;
      SuccessorCarry carrier =
          new SuccessorCarry(
              old,
              hubFolder == null ? null : () -> Hubs.use(hubFolder, client -> client),
              output::progress);
      Span span = submitter.appendAtOwnUnit(unit -> carrier.carryTo(unit, patience));
      InheritedForms.pass(old, UnitFolder.read(newFolder), output::progress);
      int code =
          submitter
              .awaitWithAttachments(span.from(), span.to(), 0, sending.patience())
              .print(output);
      return carrier.lackedFiles().isEmpty() ? code : Exit.FAILED;
    }
  }
}
