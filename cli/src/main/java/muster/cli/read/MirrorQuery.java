package muster.cli.read;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Consumer;
import muster.api.print.AnswerLabel;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.cli.source.ProofFiles;
import muster.client.outbox.KeptLog;
import muster.client.read.Question;
import muster.client.unit.UnitFolder;
import muster.depot.mirror.Mirror;
import muster.depot.mirror.MirrorAnswer;
import muster.depot.mirror.MirrorReader;
import muster.proof.file.ShortProof;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/** {@code muster query UNITDIR}. It reads the same whether or not the unit is running. */
record MirrorQuery(Path folder, FormatOptions format, Output output) {
  /** Whether it is a unit's folder. That of a running hub is known without reading its roster. */
  static boolean suits(Path source) throws IOException {
    return Mirror.isAt(source) || (!Files.exists(source.resolve("pid")) && UnitFolder.isAt(source));
  }

  /** {@code file} is where to write the proof, if anywhere. */
  int print(Question.Subject subject, @Nullable Path file) throws IOException {
    if (!Mirror.isAt(folder)) {
      throw CommandFailure.badInput(String.valueOf(MirrorReader.noMirror().getMessage()), "");
    }
    if (!(subject instanceof Question.Keyed keyed) || keyed.history()) {
      throw refusal();
    }
    MirrorAnswer answer = read(keyed);
    if (format.isJson(output)) {
      output.printApiJson(answer.json());
    } else {
      AnswerLabel label = new AnswerLabel(answer.reading(), subject);
      label.add(answer.reading());
      AnswerPrinter printer = format.printer(output).with(label);
      for (JsonNode result : answer.reading().results()) {
        printer.print(result);
      }
      printer.finish();
      ResultText text = new ResultText(Instant.now());
      Consumer<String> beside =
          printer instanceof AnswerPrinter.AsText ? output::line : output::progress;
      answer
          .unmerged()
          .forEach(report -> text.lines(report).forEach(line -> beside.accept("  " + line)));
    }
    ShortProof proof = file == null ? null : answer.proof();
    if (file != null && proof != null) {
      ProofFiles.write(file, proof.toBytes(), output);
    } else if (file != null) {
      output.progress("The mirror has no proof of that, so " + file + " was not written.");
    }
    return Exit.NOT_YET;
  }

  static CommandFailure refusal() {
    return CommandFailure.badInput(
        "A mirror has only merged values, and opens no protected record. It takes --kind, --key, --prefix, --format and -o.",
        "Ask a hub for the rest.");
  }

  private MirrorAnswer read(Question.Keyed keyed) throws IOException {
    UnitFolder unit = UnitFolder.read(folder);
    Keys keys;
    try {
      keys = new Keys(keyed.kind(), keyed.text(), keyed.exact());
    } catch (IllegalArgumentException e) {
      throw CommandFailure.badInput("Bad query: " + e.getMessage() + ".", "");
    }
    return new MirrorReader(Mirror.of(unit), KeptLog.on(unit.disk(), unit.self().id()))
        .read(keys, unit, Instant.now());
  }
}
