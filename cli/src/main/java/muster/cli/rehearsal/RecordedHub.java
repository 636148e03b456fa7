package muster.cli.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import muster.cli.Main;
import muster.cli.cluster.HubProcess;
import muster.hub.CompileAhead;

/**
 * A hub in a JVM of its own, which writes the hubs' start-up archive when it stops. That archive
 * then names no method that only units or commands use, so hubs can compile all of it ahead.
 */
record RecordedHub(Process process, Path archive, Path log) implements AutoCloseable {
  /** A class that the JVM made for itself has its address in its name, and does not match. */
  private static final Pattern INITIALIZED = Pattern.compile("Initializing '([\\w/$]+)'");

  /** Returns once the hub serves. */
  static RecordedHub start(Path hub, Path archive) throws IOException {
    Path log = hub.resolveSibling("classes.log");
    ProcessBuilder builder = HubProcess.builder(Main.class, "hub", hub.toString());
    builder
        .command()
        .addAll(
            builder.command().indexOf("-cp"),
            List.of(
                "-XX:AOTCacheOutput=" + archive,
                "-D" + CompileAhead.ARCHIVE_PROPERTY + "=" + archive,
                "-XX:-AOTCompileEagerly",
                "-Xlog:async:stall",
                "-Xlog:class+init:file=\"" + log + "\"::filecount=0"));
    Process process = builder.redirectError(Redirect.INHERIT).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    if (process.inputReader(UTF_8).readLine() == null) {
      throw new IOException("The recorded hub did not start.");
    }
    return new RecordedHub(process, archive, log);
  }

  @Override
  public void close() throws IOException {
    // Before it stops, since that needs classes which a running hub does not.
    Files.write(
        CompileAhead.classesOf(archive),
        INITIALIZED
            .matcher(Files.readString(log))
            .results()
            .map(found -> found.group(1).replace('/', '.'))
            .toList());
    process.toHandle().destroy();
    process.inputReader(UTF_8).transferTo(Writer.nullWriter());
    if (process.onExit().join().exitValue() != 0 || !Files.exists(archive)) {
      throw new IOException("The recorded hub left no archive.");
    }
  }
}
