package muster.io.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.List;

/** Functions of the C library that return an {@code int}. */
public final class Libc {
  private Libc() {}

  @SuppressWarnings("restricted") // The launcher enables native access.
  public static MethodHandle function(
      String name, List<MemoryLayout> arguments, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, arguments.toArray(MemoryLayout[]::new)),
        options);
  }

  /** A path as a C string. Its URI has its very bytes, while its text depends on the locale. */
  public static MemorySegment path(Arena arena, Path file) {
    String escaped = file.toUri().getRawPath().replace("+", "%2B");
    return arena.allocateFrom(URLDecoder.decode(escaped, ISO_8859_1), ISO_8859_1);
  }

  /** For calls that are too rare for the boxing to matter. */
  public static int call(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable bug) {
      throw new IllegalStateException(bug);
    }
  }
}
