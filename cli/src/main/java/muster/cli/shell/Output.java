package muster.cli.shell;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import muster.api.ApiJson;
import muster.api.Words;
import org.jspecify.annotations.Nullable;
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

  private @Nullable Long progressNanos;

  /** Whether the user asked for JSON. */
  public boolean json() {
    return json;
  }

  /** Prints the value as a line of JSON, or else the text, as the user asked. */
  public void result(Object value, String text) {
    result(value, text.lines().toList());
  }

  /** The same for lines that may hold users' text, and so line breaks of their own. */
  public void result(Object value, List<String> lines) {
    if (json) {
      printJson(value);
    } else {
      lines.forEach(this::line);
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

  /** The same for a value of the API's own, which leaves out its null fields. */
  public void printApiJson(Object value) throws IOException {
    out().println(ApiJson.MAPPER.writeValueAsString(value));
  }

  /** Prints one line of a result for people. It may hold users' text. */
  public void line(String text) {
    out().println(Words.plain(text));
  }

  /** Prints one line on standard error, at once. It may hold users' text. */
  public void progress(String text) {
    out().flush();
    err().println(Words.plain(text));
  }

  /** Tells how far a long job has got, each time that it has gone on for so many more seconds. */
  public void progressEvery(int seconds, Supplier<String> text) {
    if (progressNanos == null) {
      progressNanos = System.nanoTime();
    } else if (System.nanoTime() - progressNanos >= TimeUnit.SECONDS.toNanos(seconds)) {
      progressNanos = System.nanoTime();
      progress(text.get());
    }
  }

  /** Standard output. It is buffered until the command ends, so a long command flushes it. */
  public PrintWriter out() {
    return command.commandLine().getOut();
  }

  public PrintWriter err() {
    return command.commandLine().getErr();
  }

  /** Held apart, so that a command that prints no JSON does not wait for Jackson to start. */
  private static final class Mapper {
    static final ObjectMapper SNAKE_CASE =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  }
}
