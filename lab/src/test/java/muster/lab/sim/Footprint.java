package muster.lab.sim;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import muster.proof.crypto.Signature;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Replica;

/** Counts the objects that a node keeps alive, apart from its store. */
final class Footprint {
  private static final int OBJECT_BYTES = 48;

  private Footprint() {}

  static int of(Object root) {
    return reachedFrom(root).size();
  }

  /** About how much heap those take: a usual size for each object, and the arrays as they are. */
  static long bytesOf(Object root) {
    long bytes = 0;
    for (Object each : reachedFrom(root)) {
      bytes +=
          OBJECT_BYTES
              + switch (each) {
                case byte[] array -> array.length;
                case long[] array -> 8L * array.length;
                case Collection<?> collection -> 4L * collection.size();
                default -> 0;
              };
    }
    return bytes;
  }

  private static Set<Object> reachedFrom(Object root) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> open = new ArrayDeque<>(List.of(root));
    while (!open.isEmpty()) {
      Object next = open.pop();
      if (!(next instanceof Replica || next instanceof Branch) && seen.add(next)) {
        parts(next).filter(Objects::nonNull).forEach(open::push);
      }
    }
    return seen;
  }

  private static Stream<?> parts(Object whole) {
    return switch (whole) {
      case Collection<?> collection -> collection.stream();
      case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
      case Object[] array -> Arrays.stream(array);
      // Its memo of a passed check is of fixed size, and here comes only if SignatureMemo misses.
      case Signature signature -> Stream.of(signature.toArray());
      default ->
          whole.getClass().getName().startsWith("muster.")
              ? Arrays.stream(whole.getClass().getDeclaredFields())
                  .filter(field -> !Modifier.isStatic(field.getModifiers()))
                  .filter(field -> !field.getType().isPrimitive())
                  .map(field -> valueOf(field, whole))
              : Stream.empty();
    };
  }

  private static Object valueOf(Field field, Object whole) {
    try {
      field.setAccessible(true);
      return field.get(whole);
    } catch (IllegalAccessException e) {
      throw new LinkageError(field + " cannot be read", e);
    }
  }
}
