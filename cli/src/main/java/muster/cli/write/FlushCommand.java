package muster.cli.write;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code muster flush}. */
@Command(
    name = "flush",
    description = "Send a unit's outbox, and wait until a current hub shows all of its log saved.")
public final class FlushCommand implements Callable<Integer> {
  @Parameters(paramLabel = "UNITDIR", description = "The unit's folder.")
  private Path folder;

  @Mixin private SendOptions sending;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (Submitter submitter = sending.submitter(folder, output)) {
      UnitStatus before = UnitStatus.stored(submitter.folder());
      long startNanos = System.nanoTime();
      submitter.handle();
      Sent sent = sending.await(submitter, before.saved(), before.queued());
      if (!sent.saved()) {
        return sent.print(output);
      }
      UnitHandle.Settled settled =
          submitter.settle(sending.patience().minusNanos(System.nanoTime() - startNanos));
      if (before.unsavedAttachments() > 0 || settled.status().unsavedAttachments() > 0) {
        sent =
            submitter.awaitWithAttachments(
                before.saved(),
                Math.max(before.queued(), settled.status().saved()),
                0,
                sending.patience().minusNanos(System.nanoTime() - startNanos));
      }
      UnitStatus status = settled.status();
      if (settled.obstacle() == null && status.awaitsRuling()) {
        // An earlier command has had these saved, and left it to this one to hear of denials.
        Duration left = sending.patience().minusNanos(System.nanoTime() - startNanos);
        status = submitter.await(status.saved() - 1, status.saved(), left).status();
      }
      int code = sent.print(output);
      if (code == Exit.DONE && settled.obstacle() == null && status.awaitsRuling()) {
        output.progress(
            "NOT DONE: No hub has said whether this unit's grant allows its records. Run `muster flush` again.");
        code = Exit.NOT_YET;
      }
      UnitStatusReport.denials(status).forEach(output::progress);
      String undone = UnitFolder.read(folder).undoneAdvice();
      if (undone != null && code == Exit.DONE && settled.obstacle() == null) {
        output.progress("warning: " + undone);
      }
      ReportedDenials reported = new ReportedDenials(folder);
      if (reported.newIn(status) > 0 && settled.obstacle() == null) {
        reported.note(status);
        code = Exit.FAILED;
      }
      if (settled.unerased() != null) {
        output.progress(
            "NOT ERASED: this unit may still hold erased records (%s). Free or mend its disk, and run `muster flush` again."
                .formatted(settled.unerased()));
        code = code == Exit.DONE ? Exit.NOT_YET : code;
      }
      return settled.obstacle() == null ? code : warn(settled);
    }
  }

  private int warn(UnitHandle.Settled settled) {
    UnitStatus status = settled.status();
    if (status.trouble() != null) {
      output.progress("Last trouble: " + status.trouble());
    }
    output.progress(
        "NOT DONE: %s is not known to stand at the end of its saved log: %s.%s"
            .formatted(
                status.unit(),
                settled.obstacle(),
                status.revoked() ? "" : " Run `muster flush` again."));
    return status.revoked() ? Exit.FAILED : Exit.NOT_YET;
  }
}
