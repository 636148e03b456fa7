package muster.lab.gather;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import muster.cli.shell.CommandFailure;
import muster.cli.shell.Exit;
import muster.cli.shell.Output;
import muster.proof.codec.MalformedException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code muster scenario send}. */
@Command(name = "send", description = "Send this machine's output folder to one that gathers them.")
public final class SendCommand implements Callable<Integer> {
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final int CONNECT_MILLIS = 10_000;
  private static final int ANSWER_MILLIS = 60_000;
  private static final int MAX_ANSWER_BYTES = 1_000;

  @Parameters(paramLabel = "DIR", description = "The --out folder of this machine's run.")
  private Path folder;

  @Option(
      names = "--index",
      paramLabel = "I",
      required = true,
      description = "This machine's place in the hosts file, from 0.")
  private int index;

  @Option(
      names = "--to",
      paramLabel = "HOST:PORT",
      required = true,
      converter = AddressConverter.class,
      description = "Where muster scenario gather listens.")
  private InetSocketAddress address;

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      defaultValue = "10m",
      description = "How long to keep trying (default: ${DEFAULT-VALUE}).")
  private Duration limit;

  @Mixin private Output output;

  private record Sent(int machine, int files) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandFailure.requireWithin("--index", index, 0, RunParcel.MAX_MACHINES - 1);
    RunParcel parcel = pack();
    String answer = deliver(parcel);
    if (!answer.equals(RunParcel.TAKEN)) {
      throw CommandFailure.failed(
          "The gatherer refused: " + answer + ".", "Check --index and --to.");
    }
    int files = parcel.files().size();
    output.result(new Sent(index, files), "Sent " + files + " files.");
    return Exit.DONE;
  }

  private RunParcel pack() throws IOException {
    if (!Files.isDirectory(folder)) {
      throw CommandFailure.badInput(folder + " is not a folder.", "Give the run's --out folder.");
    }
    try {
      return RunParcel.of(index, folder);
    } catch (MalformedException e) {
      throw CommandFailure.badInput(
          folder + " cannot be sent: " + e.getMessage() + ".", "Copy it some other way.");
    }
  }

  private String deliver(RunParcel parcel) throws InterruptedException {
    Instant deadline = Instant.now().plus(limit);
    while (true) {
      try {
        return deliverOnce(parcel);
      } catch (IOException e) {
        if (Instant.now().isAfter(deadline)) {
          throw CommandFailure.failed(
              "The folder was not taken: " + e.getMessage() + ".",
              "Start muster scenario gather at that address, and send again.");
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  private String deliverOnce(RunParcel parcel) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(address, CONNECT_MILLIS);
      socket.setSoTimeout(ANSWER_MILLIS);
      parcel.writeTo(new BufferedOutputStream(socket.getOutputStream()));
      byte[] answer = socket.getInputStream().readNBytes(MAX_ANSWER_BYTES);
      if (answer.length == 0) {
        throw new EOFException("the connection closed with no answer");
      }
      return new String(answer, UTF_8);
    }
  }
}
