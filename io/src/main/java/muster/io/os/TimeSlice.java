package muster.io.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;

/**
 * Since Linux 6.12 any thread may ask for a short time slice. When it wakes it then takes the core
 * from one with a longer slice, and gets no larger share. journal/short-time-slices.md has the
 * gain.
 */
public final class TimeSlice {
  /** A turn that runs past it waits for others, so it is a little over the usual turn. */
  private static final long SHORT_NANOS = 700_000;

  /**
   * By processor. {@code sched_getattr} is the next. Most C libraries have a function for neither.
   */
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

  // struct sched_attr, as sched_setattr(2) has it.
  private static final long ATTRIBUTES_BYTES = 48;
  private static final long POLICY_AT = 4;
  private static final long FLAGS_AT = 8;
  private static final long RUNTIME_AT = 24;
  private static final int SCHED_OTHER = 0;
  private static final long RESET_ON_FORK = 1;

  private TimeSlice() {}

  /** For the calling thread, and none that it starts. Where the system cannot, it does nothing. */
  public static void shorten() {
    Long set = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (set == null || !"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    MethodHandle syscall =
        Libc.function(
            "syscall",
            List.of(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (Libc.call(syscall, set + 1, 0L, attributes, ATTRIBUTES_BYTES, 0L) == 0
          && attributes.get(JAVA_INT, POLICY_AT) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, FLAGS_AT, RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_AT, SHORT_NANOS);
        int _ = Libc.call(syscall, set, 0L, attributes, 0L, 0L);
      }
    }
  }
}
