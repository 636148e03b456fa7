package muster.testkit;

/** Something done to a file and not yet synced. */
sealed interface Change {
  /** Bytes written at an offset. */
  final class Write implements Change {
    final long offset;
    final byte[] bytes;

    Write(long offset, byte[] bytes) {
      this.offset = offset;
      this.bytes = bytes;
    }

    long end() {
      return offset + bytes.length;
    }
  }

  /** The file cut to a smaller size. */
  record Cut(long size) implements Change {}
}
