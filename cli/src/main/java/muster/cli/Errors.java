package muster.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import muster.api.Words;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.client.input.InputTooLargeException;
import muster.client.input.RefusedException;
import muster.client.outbox.IdInUseException;
import muster.io.disk.BadFolderException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever stopped a command into a cause, a way out and an exit code. */
final class Errors {
  private static final String DEBUG_VARIABLE = "MUSTER_DEBUG";

  private Errors() {}

  static int reportUsage(ParameterException problem) {
    CommandLine command = problem.getCommandLine();
    PrintWriter err = command.getErr();
    err.println("error: " + Words.plain(describe(problem)));
    UnmatchedArgumentException.printSuggestions(problem, err);
    err.println("Run `" + command.getCommandSpec().qualifiedName() + " --help` for its usage.");
    return Exit.BAD_INPUT;
  }

  static int report(Exception problem, PrintWriter err) {
    CommandFailure failure = explain(problem);
    describe(failure).lines().forEach(line -> err.println("error: " + Words.plain(line)));
    failure.wayOut().lines().forEach(line -> err.println(Words.plain(line)));
    if (System.getenv(DEBUG_VARIABLE) != null) {
      problem.printStackTrace(err);
    }
    return failure.exitCode();
  }

  private static CommandFailure explain(Exception problem) {
    return switch (problem) {
      case CommandFailure failure -> failure;
      case UncheckedIOException wrapper when wrapper.getCause() != null ->
          explain(wrapper.getCause());
      case RefusedException refused -> CommandFailure.badInput(refused.reason(), refused.wayOut());
      case BadFolderException folder -> CommandFailure.badInput(describe(folder), folder.wayOut());
      case IdInUseException used ->
          CommandFailure.badInput(
              describe(used), "Nothing was written. Give each record an id of its own.");
      case InputTooLargeException large -> CommandFailure.badInput(describe(large), "");
      case NoSuchFileException missing ->
          CommandFailure.badInput(missing.getFile() + " does not exist.", "Check the path.");
      case AccessDeniedException denied ->
          CommandFailure.failed(
              "No permission to use " + denied.getFile() + ".",
              "Run the command as the user who owns it.");
      case IOException io -> CommandFailure.failed(describe(io), "");
      case InterruptedException _ -> CommandFailure.failed("Interrupted.", "Run it again.");
      default ->
          CommandFailure.failed(
              "A bug in Muster stopped the command: " + problem,
              "Run it again with " + DEBUG_VARIABLE + "=1 set, and report what it prints.");
    };
  }

  private static String describe(Exception problem) {
    return Objects.requireNonNullElse(problem.getMessage(), problem.getClass().getSimpleName());
  }
}
