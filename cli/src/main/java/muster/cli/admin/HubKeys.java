package muster.cli.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import muster.cli.shell.CommandFailure;
import muster.cli.source.TransferFiles;
import muster.client.input.NewFile;
import muster.io.folder.NodeFolder;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import org.jspecify.annotations.Nullable;

/**
 * Keys that the authority makes for hubs, each in a file with the roster, so that no request need
 * travel. Unlike a unit's invitation, such a file is the hub's key for as long as the hub serves.
 */
final class HubKeys {
  private static final byte[] MAGIC = "muster-hub-key-1\n".getBytes(US_ASCII);

  /** It differs in one byte, so marking a file takes no room, and a power cut cannot spoil it. */
  private static final byte[] MAGIC_ONCE_USED = "muster-hub-key-u\n".getBytes(US_ASCII);

  private static final String SUFFIX = ".hubkey";

  private final Map<String, SigningKey> byName = new LinkedHashMap<>();

  VerifyingKey makeFor(String hub) {
    return byName.computeIfAbsent(hub, _ -> SigningKey.generate(new SecureRandom())).verifyingKey();
  }

  int count() {
    return byName.size();
  }

  void requireFreeBeside(@Nullable Path change) {
    for (String hub : byName.keySet()) {
      if (change != null && Files.exists(change.resolveSibling(hub + SUFFIX))) {
        throw CommandFailure.badInput(
            change.resolveSibling(hub + SUFFIX) + " already exists.",
            "Give -o a file in another folder.");
      }
    }
  }

  /** The file of each key, by its place beside the change. */
  Map<Path, NewFile.Content> filesBeside(Path change, SignedRoster signed) {
    Map<Path, NewFile.Content> files = new LinkedHashMap<>();
    byName.forEach((name, key) ->
        files.put(
            change.resolveSibling(name + SUFFIX),
            out -> {
              out.write(MAGIC);
              out.write(key.seed());
              signed.writeTo(out);
            }));
    return files;
  }

  /** What to tell the user, which is nothing if no key was made. */
  List<String> notes(Path change) {

    return byName.isEmpty()
        ? List.of()
        : List.of(
            "Take each %s to its machine, for: sudo muster install hub --invite FILE"
                .formatted(change.resolveSibling("NAME" + SUFFIX)),
            "Such a file has that hub's private key, so destroy every copy once the hub runs.");
  }

  static boolean isOne(Path file) throws IOException {
    return Files.isRegularFile(file) && (beginsWith(file, MAGIC) || isUsed(file));
  }

  /** Whether a hub has been set up from this very file. A copy from before does not show it. */
  static boolean isUsed(Path file) throws IOException {
    return beginsWith(file, MAGIC_ONCE_USED);
  }

  /** False if the file cannot be written, as on a stick that is locked. */
  static boolean markUsed(Path file) {
    try {
      Files.write(file, MAGIC_ONCE_USED, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean beginsWith(Path file, byte[] magic) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return Arrays.equals(in.readNBytes(magic.length), magic);
    }
  }

  /** Puts the file's key in a new folder, as {@code keygen} would, and returns the roster. */
  static SignedRoster setUp(Path dir, Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(MAGIC.length);
      SigningKey key = SigningKey.fromSeed(in.readNBytes(SigningKey.SEED_BYTES));
      SignedRoster signed = SignedRoster.readFrom(new TransferReader(in)).getFirst();
      MalformedException.require(
          signed.roster().hubWithKey(key.verifyingKey()) != null, "it is damaged");
      if (!NodeFolder.hasKey(dir)
          || !NodeFolder.readKey(dir).verifyingKey().equals(key.verifyingKey())) {
        KeygenCommand.keep(key, dir, null);
      }
      return signed;
    } catch (MalformedException e) {
      throw TransferFiles.unusable(file, e.getMessage());
    }
  }
}
