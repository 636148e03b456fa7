package muster.cli.source;

import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.client.input.NewFile;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;
import muster.proof.file.Proof;
import muster.proof.file.ProofFile;
import muster.proof.file.ProvedAnswers;
import muster.proof.file.ShortProof;
import muster.proof.log.Frontier;
import org.jspecify.annotations.Nullable;

/** Proof files on the user's disk. */
public final class ProofFiles {
  private ProofFiles() {}

  /** Throws {@link MalformedException} if the file is no proof file. */
  public static ProofFile read(Path file) throws IOException {
    try (var in = open(file)) {
      return read(file, in);
    }
  }

  public static BufferedInputStream open(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw CommandFailure.badInput(
          file + " is a folder.", "Name a file that `muster prove` wrote.");
    }
    MalformedException.require(
        Files.size(file) <= ProofFile.MAX_BYTES, "a proof file may be at most 1 GiB");
    return new BufferedInputStream(new FileInputStream(file.toFile()));
  }

  public static ProofFile read(Path file, BufferedInputStream in) throws IOException {
    if (TransferReader.recognises(in)) {
      throw CommandFailure.badInput(
          file + " is an export or a change, and no proof.",
          "`muster verify` checks those from a file, and not from a pipe.");
    }
    return ProofFile.read(in);
  }

  /** Reads a proof of either kind. */
  public static ProvedAnswers readEither(Path file, BufferedInputStream in) throws IOException {
    in.mark(ShortProof.MAGIC_BYTES);
    byte[] start = in.readNBytes(ShortProof.MAGIC_BYTES);
    in.reset();
    return ShortProof.startsWith(start)
        ? ShortProof.fromBytes(in.readNBytes(ShortProof.MAX_BYTES + 1))
        : read(file, in);
  }

  public static Frontier frontierOf(Path file) throws IOException {
    try {
      return read(file).proof().frontier();
    } catch (MalformedException e) {
      throw unreadable(file, e);
    }
  }

  static CommandFailure unreadable(Path file, MalformedException cause) {
    return CommandFailure.badInput(
        "Cannot read " + file + ": " + cause.getMessage() + ".",
        "Name a file that `muster prove` or `muster query --full -o` wrote.");
  }

  /** If the file that is about to be replaced has a proof, the hub need send only the changes. */
  public static HubClient startingFrom(@Nullable Path file, HubClient client) {
    try {
      if (file != null && Files.isRegularFile(file) && Files.size(file) <= Proof.MAX_BYTES) {
        client.startFrom(read(file).proof());
      }
    } catch (IOException | MalformedException | CommandFailure _) {
      // The whole proof comes instead.
    }
    return client;
  }

  /** Says on standard error what became of the file. */
  public static void writeIfAny(Path file, List<Evidence> readings, Output output)
      throws IOException {
    if (readings.isEmpty()) {
      output.progress("The hub gave no proof, so " + file + " was not written.");
      return;
    }
    write(file, Evidence.toFile(readings), output);
  }

  public static void write(Path file, ProofFile proof, Output output) throws IOException {
    write(file, proof.toBytes(), output);
  }

  public static void write(Path file, byte[] bytes, Output output) throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      // A pipe or a device cannot be replaced.
      Files.write(file, bytes);
    } else {
      NewFile.write(file, bytes);
    }
    output.progress("Wrote " + file + ", " + Words.count(bytes.length, "byte") + ".");
  }
}
