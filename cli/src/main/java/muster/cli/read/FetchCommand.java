package muster.cli.read;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import muster.api.ApiJson;
import muster.api.Words;
import muster.api.secret.HiddenFile;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.ExportedAttachments;
import muster.cli.source.Exports;
import muster.cli.source.Hubs;
import muster.cli.source.Replaceable;
import muster.client.input.NewFile;
import muster.client.read.AttachmentStatus;
import muster.client.read.ListedIn;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster fetch}. */
@Command(
    name = "fetch",
    description = "Get an attachment from any hub or an export, and check its hash.")
public final class FetchCommand implements Callable<Integer> {
  @Parameters(
      arity = "2..*",
      paramLabel = "HUB HASH",
      hideParamSyntax = true,
      description = {
        Hubs.DESCRIPTION,
        Exports.OR_EXPORTS,
        "Then the sha256, as an answer lists it."
      })
  private List<String> words;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description =
          "The file, which appears only once it is checked. With none, only say whether the attachment is saved.")
  private @Nullable Path file;

  @Option(
      names = "--record",
      paramLabel = "ID[/N]",
      description =
          "The record whose file is meant, and its place there from 0. A file of under 8 bytes needs it if any kind is protected.")
  private @Nullable String record;

  @Mixin private ReaderOption reader;
  @Mixin private Output output;

  private record Written(String file, long bytes) {}

  @Override
  public Integer call() throws IOException {
    Hash wanted = parsedHash();
    ListedIn listed = parsedRecord();
    Replaceable.ATTACHMENT.require(file);
    List<Path> sources = words.subList(0, words.size() - 1).stream().map(Path::of).toList();
    Exports exports = Exports.among(sources, output);
    if (exports != null) {
      return copyFrom(exports, wanted, listed);
    }
    Path hub = sources.getFirst();
    if (file == null) {
      AttachmentStatus status = Hubs.use(hub, client -> client.attachmentStatus(wanted, null));
      output.result(
          ApiJson.MAPPER.<ObjectNode>valueToTree(status).without("record"),
          "%s: %s with a share; saving needs %d, and reading %d"
              .formatted(
                  status.saved() ? "saved" : "NOT SAVED",
                  Words.count(status.shares(), "hub"),
                  status.neededToSave(),
                  status.neededToRead()));
      return status.saved() ? Exit.DONE : Exit.NOT_YET;
    }
    try (NewFile target = new NewFile(file)) {
      long bytes =
          Hubs.use(hub, client -> client.readAs(reader.key()).fetch(wanted, listed, target.out()));
      target.commit();
      return written(file, bytes);
    }
  }

  /** Several exports may have a copy, and any sound one will do. */
  private int copyFrom(Exports exports, Hash wanted, @Nullable ListedIn listed) throws IOException {
    String fault = "No such attachment lies beside the export.";
    Hash stored = storedAs(wanted, exports);
    for (Path export : exports.files()) {
      Path copy = ExportedAttachments.folderOf(export).resolve(stored.hex());
      if (!Files.isRegularFile(copy)) {
        continue;
      }
      if (!ExportedAttachments.copyHasHash(copy, stored, OutputStream.nullOutputStream())) {
        fault = copy + " is damaged.";
        continue;
      }
      if (file == null) {
        output.result(
            new Written(copy.toString(), Files.size(copy)), "A sound copy is at " + copy + ".");
        return Exit.DONE;
      }
      HiddenFile hidden = exports.hiddenIn(export, stored, Files.size(copy), listed, reader.key());
      try (NewFile target = new NewFile(file)) {
        if (hidden != null) {
          hidden.requireAnswers(wanted, stored);
          hidden.decrypt(out -> Files.copy(copy, out), target.out());
        } else if (!ExportedAttachments.copyHasHash(copy, wanted, target.out())) {
          throw new IOException(copy + " changed while it was read.");
        }
        target.commit();
        return written(file, Files.size(file));
      }
    }
    throw CommandFailure.failed(
        fault, "Name every export of the chain, each with its .attachments folder beside it.");
  }

  private static Hash storedAs(Hash wanted, Exports exports) throws IOException {
    if (!liesBeside(wanted, exports)) {
      for (Hash encrypted : exports.encryptedCopiesOf(wanted)) {
        if (liesBeside(encrypted, exports)) {
          return encrypted;
        }
      }
    }
    return wanted;
  }

  private static boolean liesBeside(Hash stored, Exports exports) throws IOException {
    for (Path export : exports.files()) {
      if (Files.isRegularFile(ExportedAttachments.folderOf(export).resolve(stored.hex()))) {
        return true;
      }
    }
    return false;
  }

  private int written(Path target, long bytes) {
    output.result(
        new Written(target.toString(), bytes),
        "Wrote %s: %s, with the right hash.".formatted(target, Words.count(bytes, "byte")));
    return Exit.DONE;
  }

  private @Nullable ListedIn parsedRecord() {
    try {
      return record == null ? null : ListedIn.parse(record);
    } catch (MalformedException e) {
      throw CommandFailure.badInput(
          "--record is wrong: " + e.getMessage() + ".",
          "Give the record_id that `muster query` lists.");
    }
  }

  private Hash parsedHash() {
    try {
      return Hash.fromHex(words.getLast());
    } catch (MalformedException _) {
      throw CommandFailure.badInput(
          "HASH must be 64 hexadecimal digits.", "Give the sha256 that `muster query` lists.");
    }
  }
}
