package muster.cli.shell;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import muster.api.Words;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Where a command writes, and its {@code --json} flag. Declare it as {@code @Mixin Output output}.
 * Results go to standard output; progress goes to standard error.
 */
public final class Output {
  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  /** Whether the user asked for JSON. */
  public boolean json() {
    return json;
  }

  /** Prints the value as a line of JSON, or else the text, as the user asked. */
  public void result(Object value, String text) {
    if (json) {
      printJson(value);
    } else {
      text.lines().forEach(this::line);
    }
  }

  /** Prints one line of JSON. A record's {@code ageMs} becomes {@code age_ms}. */
  public void printJson(Object value) {
    try {
      out().println(Mapper.SNAKE_CASE.writeValueAsString(value));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Prints one line of a result for people. It may hold users' text. */
  public void line(String text) {
    out().println(plain(text));
  }

  /** Prints one line on standard error, at once. It may hold users' text. */
  public void progress(String text) {
    out().flush();
    err().println(plain(text));
  }

  /** Standard output. It is buffered until the command ends, so a long command flushes it. */
  public PrintWriter out() {
    return command.commandLine().getOut();
  }

  public PrintWriter err() {
    return command.commandLine().getErr();
  }

  /** See {@link Words#plain}. */
  public static String plain(String text) {
    return Words.plain(text);
  }

  /** Held apart, so that a command that prints no JSON does not wait for Jackson to start. */
  private static final class Mapper {
    static final ObjectMapper SNAKE_CASE =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  }
}
