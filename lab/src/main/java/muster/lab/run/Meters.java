package muster.lab.run;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import muster.lab.load.LinkFigures;

/**
 * A hub's figures, in a file that the hub and the runner both map. They outlive a killed hub, so
 * its next start goes on counting from them.
 */
final class Meters {
  enum Meter {
    CPU_MICROS,
    RESIDENT_BYTES,
    WIRE_BYTES_IN,
    /** 1 once the hub has indexed what it holds, and has heard from each hub that it can reach. */
    READY
  }

  private final MappedByteBuffer values;

  Meters(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      values =
          channel.map(
              FileChannel.MapMode.READ_WRITE,
              0,
              (long) Long.BYTES * (Meter.values().length + LinkFigures.NAMES.size()));
    }
  }

  long get(Meter meter) {
    return values.getLong(offset(meter));
  }

  void set(Meter meter, long value) {
    values.putLong(offset(meter), value);
  }

  /** The {@link LinkFigures}, which follow the other figures in the file. */
  Map<String, Long> linkFigures() {
    Map<String, Long> figures = new LinkedHashMap<>();
    LinkFigures.NAMES.forEach(name -> figures.put(name, values.getLong(offset(name))));
    return figures;
  }

  void setLinkFigures(Map<String, Long> figures) {
    figures.forEach((name, value) -> values.putLong(offset(name), value));
  }

  /** Makes the figures outlive the machine's power too. */
  void sync() {
    values.force();
  }

  @SuppressWarnings("EnumOrdinal") // The file lasts for one run of one build.
  private static int offset(Meter meter) {
    return Long.BYTES * meter.ordinal();
  }

  private static int offset(String linkFigure) {
    return Long.BYTES * (Meter.values().length + LinkFigures.NAMES.indexOf(linkFigure));
  }
}
