package muster.lab.rig;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A hub's figures, in a file that the hub and the runner both map. They outlive a killed hub, so
 * its next start goes on counting from them.
 */
public final class Meters {
  public enum Meter {
    CPU_MICROS,
    RESIDENT_BYTES,
    WIRE_BYTES_IN,
    /** 1 once the hub has indexed what it holds, and has heard from each hub that it can reach. */
    READY,
    /** When the hub last began to listen, from 1970. */
    LISTENING_MILLIS,
    /** How many records it last held durably, if a {@link RollbackWatch} counts them. */
    HELD_RECORDS,
    /** How many named figures follow these in the file. */
    NAMED
  }

  private static final int MAX_NAMED = 128;
  private static final int NAME_BYTES = 40;
  private static final int NAMED_BYTES = Long.BYTES + NAME_BYTES;
  private static final int FIXED_BYTES = Long.BYTES * Meter.values().length;

  private final MappedByteBuffer values;
  private final List<String> names = new ArrayList<>();

  public Meters(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      values =
          channel.map(FileChannel.MapMode.READ_WRITE, 0, FIXED_BYTES + MAX_NAMED * NAMED_BYTES);
    }
  }

  public long get(Meter meter) {
    return values.getLong(offset(meter));
  }

  public void set(Meter meter, long value) {
    values.putLong(offset(meter), value);
  }

  /** The figures that the hub has named. */
  public Map<String, Long> figures() {
    learnNames();
    Map<String, Long> figures = new LinkedHashMap<>();
    names.forEach(name -> figures.put(name, values.getLong(offset(figures.size()))));
    return figures;
  }

  /** Only the hub calls this. Figures beyond the file's room are left out. */
  public void setFigures(Map<String, Long> figures) {
    learnNames();
    figures.forEach((name, value) -> {
      if (!names.contains(name) && names.size() < MAX_NAMED) {
        values.put(
            offset(names.size()) + Long.BYTES, Arrays.copyOf(name.getBytes(US_ASCII), NAME_BYTES));
        names.add(name);
        VarHandle.releaseFence();
        set(Meter.NAMED, names.size());
      }
      int place = names.indexOf(name);
      if (place >= 0) {
        values.putLong(offset(place), value);
      }
    });
  }

  private void learnNames() {
    while (names.size() < get(Meter.NAMED)) {
      VarHandle.acquireFence();
      byte[] name = new byte[NAME_BYTES];
      values.get(offset(names.size()) + Long.BYTES, name);
      names.add(new String(name, US_ASCII).trim());
    }
  }

  /** Makes the figures outlive the machine's power too. */
  public void sync() {
    values.force();
  }

  @SuppressWarnings("EnumOrdinal") // The file lasts for one run of one build.
  private static int offset(Meter meter) {
    return Long.BYTES * meter.ordinal();
  }

  private static int offset(int place) {
    return FIXED_BYTES + place * NAMED_BYTES;
  }
}
