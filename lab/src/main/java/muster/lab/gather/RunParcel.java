package muster.lab.gather;

import static muster.proof.codec.MalformedException.require;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * One machine's output folder. It travels as a zlib stream, whose checksum covers it all, and is
 * answered with {@link #TAKEN} or with a reason.
 *
 * @param files by their paths in that folder
 */
record RunParcel(int machine, Map<String, byte[]> files) {
  static final String TAKEN = "taken";
  static final int MAX_BYTES = 256 << 20;
  static final int MAX_MACHINES = 100_000;

  private static final int VERSION = 1;
  private static final int MAX_FILES = 4_096;
  private static final int MAX_NAME_BYTES = 128;
  private static final Pattern NAME =
      Pattern.compile("scenario\\.json|history-\\d+-\\d+\\.bin|logs/\\w[\\w.-]{0,99}");

  /** Leaves out all but the scenario, the histories and the logs. */
  static RunParcel of(int machine, Path folder) throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    long bytes = 0;
    try (Stream<Path> paths = Files.walk(folder, 2)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String name = folder.relativize(file).toString();
        if (NAME.matcher(name).matches()) {
          bytes += Files.size(file);
          require(
              bytes < MAX_BYTES && files.size() < MAX_FILES, "it is over 256 MiB or 4,096 files");
          files.put(name, Files.readAllBytes(file));
        }
      }
    }
    return new RunParcel(machine, files);
  }

  void writeTo(OutputStream stream) throws IOException {
    Encoder content = new Encoder().u8(VERSION).varint(machine).varint(files.size());
    files.forEach((name, bytes) -> content.text(name).bytes(bytes));
    byte[] bytes = content.toByteArray();
    DeflaterOutputStream packed = new DeflaterOutputStream(stream);
    packed.write(bytes);
    packed.finish();
    stream.flush();
  }

  static RunParcel readFrom(InputStream stream) throws IOException {
    InputStream packed = new InflaterInputStream(stream);
    Decoder content = new Decoder(packed.readNBytes(MAX_BYTES));
    // The checksum is tested only on reaching the end.
    require(packed.read() < 0, "it is over 256 MiB");
    content.version(VERSION, "output folder");
    int machine = content.count(MAX_MACHINES);
    Map<String, byte[]> files = new TreeMap<>();
    for (int left = content.count(MAX_FILES); left > 0; left--) {
      String name = content.text(MAX_NAME_BYTES);
      require(NAME.matcher(name).matches(), "it has a file that no run writes");
      files.put(name, content.bytes(MAX_BYTES));
    }
    return new RunParcel(machine, files);
  }

  void unpackInto(Path folder) throws IOException {
    Files.createDirectories(folder.resolve("logs"));
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      Files.write(folder.resolve(file.getKey()), file.getValue());
    }
  }
}
