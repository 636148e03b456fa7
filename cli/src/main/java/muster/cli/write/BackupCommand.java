package muster.cli.write;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.client.outbox.OutboxInspector;
import muster.client.unit.UnitBackup;
import muster.client.unit.UnitFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster backup}. */
@Command(
    name = "backup",
    description = "Copy a unit's folder, even while it runs, and check the copy.",
    footer = {
      "",
      "The copy has the unit's key. To restore it, put it in the folder's place, and run",
      "`muster flush`. Never run both."
    })
public final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "UNITDIR", description = "The unit's folder.")
  private Path folder;

  @Option(
      names = {"-o", "--out"},
      paramLabel = "DIR",
      required = true,
      description = "The folder to make.")
  private Path target;

  @Mixin private Output output;

  private record BackedUp(String unit, long queued, long unsaved) {}

  @Override
  public Integer call() throws IOException {
    UnitFolder unit = UnitFolder.read(folder);
    OutboxInspector.Sizes sizes;
    try {
      sizes = UnitBackup.write(unit, target);
    } catch (FileAlreadyExistsException _) {
      throw CommandFailure.badInput(target + " exists.", "Name a new folder for the backup.");
    }
    var done = new BackedUp(unit.self().name(), sizes.queued(), sizes.queued() - sizes.saved());
    output.result(
        done,
        "%s: backed up to %s at %,d records, of which %,d are not yet saved"
            .formatted(done.unit(), target, done.queued(), done.unsaved()));
    return Exit.DONE;
  }
}
