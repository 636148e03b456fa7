package muster.lab.gather;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import muster.cli.cluster.FreePorts;
import muster.cli.shell.Exit;
import muster.lab.LabMain;
import muster.proof.codec.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatherTest {
  @TempDir private Path folder;
  private final StringWriter printed = new StringWriter();
  private final String address = "127.0.0.1:" + FreePorts.consecutive(1);

  GatherTest() throws IOException {}

  @Test
  void eachMachinesFirstFolderArrivesWithoutItsNodesData() throws Exception {
    Future<Integer> early = start("send", output("a", 0), "--index", 0, "--to", address);
    Future<Integer> gathering = gather("10m");
    assertThat(early.get()).isEqualTo(Exit.DONE);
    assertThat(send(output("again", 0), 0)).isEqualTo(Exit.DONE);
    assertThat(send(output("stranger", 2), 2)).isEqualTo(Exit.FAILED);
    assertThat(send(output("b", 1), 1)).isEqualTo(Exit.DONE);

    assertThat(gathering.get()).isEqualTo(Exit.DONE);
    assertThat(folder.resolve("all/machine-0/history-0-0.bin")).hasContent("a");
    assertThat(folder.resolve("all/machine-1/logs/h1.log")).hasContent("b");
    assertThat(folder.resolve("all/machine-1/data-1")).doesNotExist();
    assertThat(folder.resolve("all/machine-2")).doesNotExist();
    assertThat(printed.toString()).contains("its run has only 2 machines");
    assertThat(gather("10m").get()).isEqualTo(Exit.BAD_INPUT);
  }

  @Test
  void machinesThatSentNothingAreNamed() throws Exception {
    assertThat(gather("1ms").get()).isEqualTo(Exit.FAILED);
    assertThat(printed.toString()).contains("Nothing came from machines [0, 1]");
  }

  @Test
  void aTornOrDamagedParcelIsRefused() throws IOException {
    byte[] whole = bytesOf(RunParcel.of(0, output("a", 0)));
    assertThat(read(whole).files()).hasSize(2);
    assertThatThrownBy(() -> read(Arrays.copyOf(whole, whole.length - 1)))
        .isInstanceOf(IOException.class);
    whole[whole.length - 1] ^= 1;
    assertThatThrownBy(() -> read(whole)).isInstanceOf(IOException.class);
  }

  @Test
  void aParcelCannotNameAFileOutsideItsFolder() throws IOException {
    byte[] bytes = bytesOf(new RunParcel(0, Map.of("logs/../../x", new byte[1])));
    assertThatThrownBy(() -> read(bytes)).isInstanceOf(MalformedException.class);
  }

  private Path output(String content, int machine) throws IOException {
    Path out = folder.resolve(content);
    for (String name : new String[] {"history-%d-0.bin", "logs/h%d.log", "data-%d/run-id"}) {
      Path file = out.resolve(name.formatted(machine));
      Files.createDirectories(file.getParent());
      Files.writeString(file, content);
    }
    return out;
  }

  private int send(Path out, int index) throws Exception {
    return start("send", out, "--index", index, "--to", address).get();
  }

  private Future<Integer> gather(String wait) {
    Path all = folder.resolve("all");
    return start("gather", "--listen", address, "--machines", 2, "--out", all, "--wait", wait);
  }

  private Future<Integer> start(Object... words) {
    String[] arguments =
        Stream.concat(Stream.of("scenario"), Stream.of(words).map(String::valueOf))
            .toArray(String[]::new);
    PrintWriter writer = new PrintWriter(printed);
    var command =
        new FutureTask<>(() -> muster.cli.Main.run(LabMain.commands(), writer, writer, arguments));
    Thread.ofPlatform().start(command);
    return command;
  }

  private static byte[] bytesOf(RunParcel parcel) throws IOException {
    var bytes = new ByteArrayOutputStream();
    parcel.writeTo(bytes);
    return bytes.toByteArray();
  }

  private static RunParcel read(byte[] bytes) throws IOException {
    return RunParcel.readFrom(new ByteArrayInputStream(bytes));
  }
}
