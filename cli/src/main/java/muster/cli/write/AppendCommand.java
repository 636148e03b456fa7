package muster.cli.write;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Output;
import muster.client.attach.AttachmentFolder;
import muster.client.input.InputTooLargeException;
import muster.client.input.JsonLines;
import muster.client.outbox.Outbox.Span;
import muster.io.json.CanonicalJson;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster append}. */
@Command(
    name = "append",
    description = "Append records, one JSON object on each line, and wait until they are saved.",
    footer = {
      "",
      "For example:",
      "  {\"kind\": \"road\", \"key\": \"R12\", \"op\": \"set\", \"value\": {\"state\":"
          + " \"closed\"}}",
      "  {\"kind\": \"supply\", \"key\": \"water\", \"op\": \"add\", \"value\": -40, \"name\":"
          + " \"w-881\"}",
      "",
      "op is set, add or log. time, supersedes, blob, id and name are optional.",
      "\"attach\": [\"bridge.jpg\"] adds files of up to 100 MiB, which travel after all records.",
      "Records of one key with the same name count once, whichever units write them.",
      "If any line is bad, nothing is written."
    })
public final class AppendCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "UNITDIR", description = "The unit's folder.")
  private Path folder;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "FILE",
      defaultValue = "-",
      description = "JSON Lines (default: standard input).")
  private Path file;

  @Option(
      names = "--expect",
      paramLabel = "ID",
      converter = Expectation.Converter.class,
      description =
          "What the last append with this option printed, or none at first. If the outbox has"
              + " lost that record since, nothing is written.")
  private @Nullable Expectation expect;

  @Mixin private SendOptions sending;
  @Mixin private Output output;

  /** The files that records name. Only the open unit knows which it must encrypt. */
  private final Map<Hash, Path> named = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    try (Submitter submitter = sending.submitter(folder, output)) {
      Span span = queue(submitter);
      String next = expect == null ? null : expect.next(submitter.handle());
      return submitter
          .awaitWithAttachments(span.from(), span.to(), span.from(), sending.patience())
          .print(output, next);
    }
  }

  private Span queue(Submitter submitter) throws IOException {
    boolean standardInput = file.toString().equals("-");
    if (!standardInput && Files.isDirectory(file)) {
      throw CommandFailure.badInput(file + " is a folder.", "Name a file of JSON Lines.");
    }
    InputTooLargeException.check(standardInput ? 0 : Files.size(file), 0);
    try (InputStream in = standardInput ? System.in : Files.newInputStream(file);
        Spool spool = submitter.newSpool()) {
      spool.addAll(new JsonLines(in, this::attach)::next, count -> tellChecked(count, output));
      NearMisses.after(submitter.folder()).warn(spool, output);
      if (expect != null) {
        expect.check(submitter.handle());
      }
      addFiles(submitter, spool);
      return submitter.append(spool);
    } catch (MalformedException e) {
      throw CommandFailure.badInput(
          (standardInput ? "Standard input" : file) + ", " + e.getMessage() + ".",
          "Nothing was written. Correct that line, and append all the lines again.");
    }
  }

  private Attachment attach(String path) throws IOException {
    File source = new File(path);
    MalformedException.require(
        source.isFile() && source.canRead(),
        CanonicalJson.string(path) + " is not a file that can be read");
    InputTooLargeException.checkAttachment(source.length());
    try (InputStream in = Files.newInputStream(source.toPath())) {
      Attachment described = AttachmentFolder.describe(path, in);
      named.put(described.hash(), source.toPath());
      return described;
    }
  }

  private void addFiles(Submitter submitter, Spool records) throws IOException {
    for (FieldRecord record : named.isEmpty() ? List.<FieldRecord>of() : records) {
      for (Attachment each : record.details().attachments()) {
        Path source = named.get(each.hash());
        if (source != null) {
          try (InputStream in = Files.newInputStream(source)) {
            submitter.handle().attach(in, record.kind());
          }
        }
      }
    }
  }

  static void tellChecked(long records, Output output) {
    if (records % 1024 == 0) {
      output.progressEvery(2, () -> "%,d records checked".formatted(records));
    }
  }
}
