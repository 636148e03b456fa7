package muster.cli.read;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import muster.cli.CommandFailure;
import muster.cli.Exit;
import muster.cli.NewFile;
import muster.cli.Output;
import muster.client.read.AttachmentStatus;
import muster.client.read.Words;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster fetch}. */
@Command(name = "fetch", description = "Get an attachment from any hub, and check its hash.")
public final class FetchCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "HUB", description = Hubs.DESCRIPTION)
  private Path hub;

  @Parameters(index = "1", paramLabel = "HASH", description = "Its sha256, as an answer lists it.")
  private String hash;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description =
          "The file, which appears only once it is checked. With none, only say whether the attachment is saved.")
  private @Nullable Path file;

  @Mixin private Output output;

  private record Written(String file, long bytes) {}

  @Override
  public Integer call() throws IOException {
    Hash wanted = parsedHash();
    if (file == null) {
      AttachmentStatus status = Hubs.use(hub, client -> client.attachmentStatus(wanted, null));
      output.result(
          status,
          "%s: %s with a share; saving needs %d, and reading %d"
              .formatted(
                  status.saved() ? "saved" : "NOT SAVED",
                  Words.count(status.shares(), "hub"),
                  status.neededToSave(),
                  status.neededToRead()));
      return status.saved() ? Exit.DONE : Exit.NOT_YET;
    }
    try (NewFile target = new NewFile(file)) {
      long bytes = Hubs.use(hub, client -> client.fetch(wanted, target.out()));
      target.commit();
      output.result(
          new Written(file.toString(), bytes),
          "Wrote %s: %s, with the right hash.".formatted(file, Words.count(bytes, "byte")));
    }
    return Exit.DONE;
  }

  private Hash parsedHash() {
    try {
      return Hash.fromHex(hash);
    } catch (MalformedException _) {
      throw CommandFailure.badInput(
          "HASH must be 64 hexadecimal digits.", "Give the sha256 that `muster query` lists.");
    }
  }
}
