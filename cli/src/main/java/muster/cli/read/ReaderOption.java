package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Passphrase;
import muster.io.folder.NodeFolder;
import muster.proof.crypto.SigningKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that opens sealed kinds. */
final class ReaderOption {
  @Option(
      names = "--reader",
      paramLabel = "DIR",
      description =
          "Open sealed kinds with the key in this folder: a unit's, or one from `muster keygen`.")
  private @Nullable Path folder;

  private @Nullable SigningKey opened;

  @Nullable SigningKey key() throws IOException {
    if (folder != null && !NodeFolder.hasKey(folder)) {
      throw CommandFailure.badInput(
          folder + " is no folder with a key.",
          "Give --reader the folder of a reader that `muster roster kind --seal` named.");
    }
    if (folder != null && opened == null) {
      opened = new Passphrase().open(folder);
    }
    return opened;
  }
}
