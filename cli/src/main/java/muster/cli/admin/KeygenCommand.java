package muster.cli.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import muster.cli.cluster.ClusterFolder;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.shell.Passphrase;
import muster.client.input.NewFile;
import muster.io.disk.FolderDisk;
import muster.io.folder.KeyFile;
import muster.io.folder.NodeFolder;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster keygen}. */
@Command(name = "keygen", description = "Make a node's key, and a request to enrol it.")
public final class KeygenCommand implements Callable<Integer> {
  /** Beside a key that no node has run with. {@code join} takes it away. */
  static final String UNUSED = "key-unused";

  @Parameters(paramLabel = "DIR", description = "The node's folder. A key that is there is kept.")
  private Path dir;

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "REQUEST",
      description = "Where to write the public key, for the authority.")
  private Path request;

  @Mixin private Passphrase.New passphrase;
  @Mixin private Output output;

  private record Made(String publicKey, boolean newKey, String request) {}

  @Override
  public Integer call() throws IOException {
    boolean fresh = !NodeFolder.hasKey(dir);
    if (!fresh && passphrase.isGiven() && !KeyFile.in(dir).hasPassphrase()) {
      throw CommandFailure.badInput(
          dir + " has a key already, with no passphrase.",
          "Name a new folder, or run `muster roster passphrase` on this one.");
    }
    SigningKey made = SigningKey.generate(new SecureRandom());
    VerifyingKey key = fresh ? made.verifyingKey() : KeyFile.in(dir).verifyingKey();
    if (Files.exists(request) && !KeyRequest.read(request).equals(key)) {
      throw CommandFailure.badInput(
          request + " is the request of another key.", "Give -o another name.");
    }
    if (fresh) {
      keep(made, dir, passphrase.isGiven() ? passphrase.read() : null);
    }
    NewFile.write(request, KeyRequest.encode(key));
    output.result(
        new Made(key.hex(), fresh, request.toString()),
        """
        %s %s. Its public half is %s.
        Take %s to the authority.%s
        A reader of a sealed kind needs only `muster roster kind --seal`, and a recovery key `muster roster rotate --recovery`.
        """
            .formatted(
                fresh ? "Made a key in" : "Kept the key in",
                dir,
                key.hex(),
                request,
                KeyFile.in(dir).hasPassphrase()
                    ? ""
                    : " A hub or unit needs `muster roster add` there, and then `muster join` here."));
    return Exit.DONE;
  }

  static void keep(SigningKey key, Path dir, @Nullable String passphrase) throws IOException {
    ClusterFolder.requireEmpty(dir);
    KeyFile.create(dir, key, passphrase);
    FolderDisk.at(dir).replace(UNUSED, new byte[0]);
  }
}
