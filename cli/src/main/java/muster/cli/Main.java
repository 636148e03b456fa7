package muster.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Durations;
import muster.cli.shell.Exit;
import muster.cli.shell.Jvm;
import muster.cli.shell.ServiceStreams;
import muster.cli.shell.Sudo;
import muster.cli.write.SendOptions;
import muster.io.Release;
import muster.io.folder.NodeFolder;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.PositionalParamSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The {@code muster} command. */
@Command(
    name = "muster",
    version = "muster " + Release.VERSION,
    description = "A leaderless record store in which each hub proves that its copy is complete.",
    synopsisSubcommandLabel = "COMMAND",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Done: saved, complete, historical, valid, available, go",
      "1:Failed, invalid, unavailable, no-go",
      "2:Bad usage or bad input; nothing was written",
      "3:Not yet: queued or accepted but not saved; provisional; at risk",
      "4:Went ahead on an override"
    })
public final class Main implements Callable<Integer> {
  private static final Set<String> SERVICES = Set.of("hub", "unit");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  @Spec private CommandSpec spec;

  private Main() {}

  public static void main(String[] arguments) {
    int exitCode = run(Commands.product(), arguments);
    if (!isService(arguments)) {
      Jvm.endIfExitWouldWait(exitCode);
    }
    System.exit(exitCode);
  }

  private static boolean isService(String[] arguments) {
    return arguments.length > 0 && SERVICES.contains(arguments[0]);
  }

  /** Runs one command on this process's standard streams, and returns its exit code. */
  public static int run(Commands commands, String... arguments) {
    if (arguments.length > 0) {
      Preloading.startFor(arguments[0]);
    }
    OutputStream out = new FileOutputStream(FileDescriptor.out);
    if (isService(arguments)) {
      ServiceStreams.install();
      out = System.out;
    }
    try {
      PrintWriter err = new PrintWriter(System.err, true, UTF_8);
      return run(commands, new PrintWriter(out, false, UTF_8), err, arguments);
    } finally {
      ServiceStreams.drain();
    }
  }

  /** Runs one command, and returns its exit code. */
  public static int run(Commands commands, PrintWriter out, PrintWriter err, String... arguments) {
    for (String argument : arguments) {
      // The JVM puts this in place of bytes that it cannot decode, and such a key reads as absent.
      if (argument.contains("\uFFFD")) {
        return Errors.report(
            CommandFailure.badInput(
                "'" + argument + "' is not text in this locale.",
                "Write it in UTF-8, and set a UTF-8 locale, such as LC_ALL=C.UTF-8."),
            err);
      }
    }
    CommandLine line = new CommandLine(new Main());
    commands.neededFor(arguments).forEach(line::addSubcommand);
    line.registerConverter(Duration.class, Durations::parse)
        .setCaseInsensitiveEnumValuesAllowed(true)
        // A key that starts with @ is text, not the name of a file of arguments.
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::execute)
        .setOut(out)
        .setErr(err)
        .setParameterExceptionHandler((problem, _) -> Errors.reportUsage(problem))
        .setExecutionExceptionHandler((problem, _, _) -> {
          out.flush();
          return Errors.report(problem, err);
        });
    int exitCode = line.execute(arguments);
    boolean outputLost = out.checkError();
    if (outputLost) {
      err.println("error: The result could not be written to standard output in full.");
    }
    err.flush();
    return outputLost && exitCode == Exit.DONE && !writesRecords(line) ? Exit.FAILED : exitCode;
  }

  private static int execute(ParseResult parsed) {
    CommandLine command = parsed.asCommandLineList().getLast();
    // What root opens with a reader's key is not for the node's owner to see.
    boolean opensSealed =
        command.getParseResult().hasMatchedOption("--reader") && !writesRecords(command);
    for (PositionalParamSpec given : command.getParseResult().matchedPositionals().reversed()) {
      if (!opensSealed && given.getValue() instanceof Path node && NodeFolder.hasKey(node)) {
        try {
          Sudo.actForOwnerOf(node, command.getErr());
        } catch (IOException e) {
          throw new CommandLine.ExecutionException(command, "Cannot read " + node, e);
        }
        break;
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** Such a command's code says what became of its records, and a failure invites a resend. */
  private static boolean writesRecords(CommandLine line) {
    return line.getParseResult().asCommandLineList().getLast().getMixins().values().stream()
        .anyMatch(SendOptions.class::isInstance);
  }

  @Override
  public Integer call() {
    spec.commandLine().usage(spec.commandLine().getErr());
    return Exit.BAD_INPUT;
  }
}
