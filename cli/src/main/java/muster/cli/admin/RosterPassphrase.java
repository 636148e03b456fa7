package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.Passphrase;
import muster.io.folder.Invitation;
import muster.io.folder.KeyFile;
import muster.io.folder.NodeFolder;
import muster.proof.crypto.SigningKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster roster passphrase}. */
@Command(name = "passphrase", description = "Give a key a passphrase, or change it.")
final class RosterPassphrase implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      description = "The authority's folder, or one from `muster keygen` that is for no node.")
  private Path dir;

  @Option(names = "--none", description = "Take the passphrase away.")
  private boolean none;

  @Mixin private Passphrase present;
  @Mixin private Passphrase.New next;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (!NodeFolder.hasKey(dir)
        || (!none && Invitation.isIn(dir))
        || (NodeFolder.isEnrolled(dir) && !Authority.isAt(dir))) {
      throw CommandFailure.badInput(
          dir + " has no key that may have a passphrase.",
          "Name the authority's folder. Hubs and units must be able to start by themselves.");
    }
    if (none && next.isGiven()) {
      throw CommandFailure.badInput("--none does not go with a new passphrase.", "");
    }
    SigningKey key = present.open(dir);
    KeyFile.replace(dir, key, none ? null : next.read());
    output.result(
        Map.of("passphrase", !none),
        none
            ? "The key in " + dir + " has no passphrase now."
            : "The key in %s needs that passphrase now. Earlier copies and backups of it do not, and a flash disk may keep such a copy out of sight."
                .formatted(dir));
    return Exit.DONE;
  }
}
