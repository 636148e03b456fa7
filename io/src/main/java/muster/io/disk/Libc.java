package muster.io.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.List;

/** Functions of the C library that return an {@code int}. */
final class Libc {
  private Libc() {}

  @SuppressWarnings("restricted") // The launcher enables native access.
  static MethodHandle function(
      String name, List<MemoryLayout> arguments, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, arguments.toArray(MemoryLayout[]::new)),
        options);
  }

  /** For calls that are too rare for the boxing to matter. */
  static int call(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable bug) {
      throw new IllegalStateException(bug);
    }
  }
}
