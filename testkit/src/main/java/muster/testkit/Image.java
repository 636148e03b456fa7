package muster.testkit;

import java.util.Arrays;

/** The bytes of a file held in memory. Everything past the size is zero. */
final class Image {
  byte[] bytes = new byte[0];
  int size;

  void apply(Change change) {
    switch (change) {
      case Change.Write write -> write(write, 0, write.bytes.length);
      case Change.Cut cut -> {
        int kept = (int) Math.min(size, cut.size());
        Arrays.fill(bytes, kept, size, (byte) 0);
        size = kept;
      }
    }
  }

  /** Applies the bytes {@code [from, to)} of a write. */
  void write(Change.Write write, int from, int to) {
    growTo(write.offset + to);
    System.arraycopy(write.bytes, from, bytes, (int) write.offset + from, to - from);
  }

  void growTo(long end) {
    size = Math.max(size, Math.toIntExact(end));
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size, bytes.length + bytes.length / 2));
    }
  }

  Image copy() {
    Image copy = new Image();
    copy.bytes = Arrays.copyOf(bytes, size);
    copy.size = size;
    return copy;
  }
}
