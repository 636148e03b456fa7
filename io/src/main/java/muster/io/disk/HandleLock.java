package muster.io.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.StructLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;
import muster.io.os.Libc;
import org.jspecify.annotations.Nullable;

/**
 * Linux's lock on an open file description, for which the JDK has no call. The JDK's kind belongs
 * to the process, which loses it by closing any handle on the file, as a backup of the folder does.
 * The two kinds keep each other out.
 */
final class HandleLock implements Closeable {
  private static final int WRITE_ONLY_AND_CLOSE_ON_EXEC = 0x80001;
  private static final int SET_LOCK = 37;
  private static final short EXCLUSIVE = 1;
  private static final short UNLOCKED = 2;
  private static final int HELD_ELSEWHERE = 11;

  /** A {@code struct flock} starts with its type. Zeros after that mean the whole file. */
  private static final int REQUEST_BYTES = 32;

  private static final StructLayout ERROR = Linker.Option.captureStateLayout();
  private static final Linker.Option KEEP_ERROR = Linker.Option.captureCallState("errno");
  private static final MethodHandle OPEN =
      Libc.function("open", List.of(ADDRESS, JAVA_INT), KEEP_ERROR);
  private static final MethodHandle CONTROL =
      Libc.function(
          "fcntl",
          List.of(JAVA_INT, JAVA_INT, ADDRESS),
          KEEP_ERROR,
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle CLOSE = Libc.function("close", List.of(JAVA_INT));

  private final int descriptor;

  private HandleLock(int descriptor) {
    this.descriptor = descriptor;
  }

  /** To call it is to initialise this class. */
  static void prepare() {}

  /** Locks a file that is there. Null if it is already locked. */
  static @Nullable HandleLock tryTake(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment error = arena.allocate(ERROR);
      MemorySegment name = Libc.path(arena, file);
      int descriptor = Libc.call(OPEN, error, name, WRITE_ONLY_AND_CLOSE_ON_EXEC);
      if (descriptor >= 0) {
        HandleLock lock = new HandleLock(descriptor);
        if (lock.set(EXCLUSIVE, arena, error)) {
          return lock;
        }
        lock.close();
      }
      int number = error.get(JAVA_INT, ERROR.byteOffset(PathElement.groupElement("errno")));
      if (number != HELD_ELSEWHERE) {
        throw new IOException("Cannot lock " + file + ": error " + number + ".");
      }
      return null;
    }
  }

  /** It unlocks first, since a child that is being started shares the handle for a moment. */
  @Override
  public void close() {
    try (Arena arena = Arena.ofConfined()) {
      boolean _ = set(UNLOCKED, arena, arena.allocate(ERROR));
      int _ = Libc.call(CLOSE, descriptor);
    }
  }

  private boolean set(short type, Arena arena, MemorySegment error) {
    MemorySegment request = arena.allocate(REQUEST_BYTES, Long.BYTES);
    request.set(JAVA_SHORT, 0, type);
    return Libc.call(CONTROL, error, descriptor, SET_LOCK, request) == 0;
  }
}
