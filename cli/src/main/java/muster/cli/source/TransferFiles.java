package muster.cli.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.io.transfer.SignedRoster;
import muster.io.transfer.TransferReader;
import muster.io.transfer.TransferReader.BadFrameException;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Frontier;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/** Transfer files on the user's disk. One that will not do is bad input. */
public final class TransferFiles {
  private TransferFiles() {}

  public static TransferReader open(Path file) throws IOException {
    try {
      return openUnlessDamaged(file);
    } catch (BadFrameException e) {
      throw unusable(file, e.getMessage());
    }
  }

  /** Throws {@link BadFrameException} if only damage keeps the header from being read. */
  public static TransferReader openUnlessDamaged(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw unusable(file, "it is a folder");
    }
    try {
      return new TransferReader(Files.newInputStream(file));
    } catch (BadFrameException e) {
      throw e;
    } catch (MalformedException e) {
      throw unusable(file, e.getMessage());
    }
  }

  public static boolean isOne(Path file) throws IOException {
    return Files.isRegularFile(file) && TransferReader.recognises(file);
  }

  /** The branches of the roster in a change or an export. */
  public static List<SignedRoster> rosters(Path file) throws IOException {
    try (TransferReader reader = open(file)) {
      return SignedRoster.readFrom(reader);
    } catch (MalformedException e) {
      throw unusable(file, e.getMessage());
    }
  }

  /** The same, without their signatures. */
  public static List<Roster> branches(Path file) throws IOException {
    return rosters(file).stream().map(SignedRoster::roster).toList();
  }

  /** What an export or a proof lists. */
  public static Frontier frontierOf(Path file) throws IOException {
    if (!isOne(file)) {
      return ProofFiles.frontierOf(file);
    }
    try (TransferReader reader = open(file)) {
      return reader.frontier();
    }
  }

  public static void requireCluster(Object source, Hash found, Hash expected) {
    if (!found.equals(expected)) {
      throw CommandFailure.badInput(
          "%s belongs to cluster %s, and not to %s."
              .formatted(source, Words.brief(found), Words.brief(expected)),
          "Check that you have named the right one.");
    }
  }

  public static CommandFailure unusable(Path file, @Nullable String reason) {
    return CommandFailure.badInput(
        "Cannot use " + file + ": " + reason + ".", "Check the name, or copy the file again.");
  }
}
