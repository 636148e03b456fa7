package muster.io.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;
import muster.io.os.Libc;

/** Linux's page cache, for which the JDK has no call. */
final class KernelCache {
  private static final int READ_ONLY_AND_CLOSE_ON_EXEC = 0x80000;
  private static final int DONT_NEED = 4;
  private static final int WRITE_WITHOUT_WAITING = 2;

  private static final MethodHandle OPEN = Libc.function("open", List.of(ADDRESS, JAVA_INT));
  private static final MethodHandle ADVISE =
      Libc.function("posix_fadvise", List.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle SYNC_RANGE =
      Libc.function("sync_file_range", List.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE = Libc.function("close", List.of(JAVA_INT));

  private KernelCache() {}

  /** Drops the clean pages that lie wholly in a range of a file. */
  static void drop(Path file, long offset, long length) throws IOException {
    int error = onRange(ADVISE, file, offset, length, DONT_NEED);
    if (error != 0) {
      throw new IOException("cannot drop " + file + " from the page cache: error " + error);
    }
  }

  /** Starts to write a range's dirty pages. If that fails, the next sync of the file says so. */
  static void startWriting(Path file, long offset, long length) {
    int _ = onRange(SYNC_RANGE, file, offset, length, WRITE_WITHOUT_WAITING);
  }

  private static int onRange(MethodHandle call, Path file, long offset, long length, int how) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(Libc.path(arena, file), READ_ONLY_AND_CLOSE_ON_EXEC);
      int result = (int) call.invokeExact(descriptor, offset, length, how);
      int _ = (int) CLOSE.invokeExact(descriptor);
      return result;
    } catch (Throwable bug) {
      throw new IllegalStateException(bug);
    }
  }
}
