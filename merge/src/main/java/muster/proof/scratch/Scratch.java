package muster.proof.scratch;

import java.lang.foreign.MemorySegment;

/** A source of working memory, which is given back once nothing refers to it. */
public interface Scratch {
  /** For work that is known to be small. */
  Scratch HEAP = bytes -> MemorySegment.ofArray(new long[Math.toIntExact(Math.ceilDiv(bytes, 8))]);

  /** At least so many bytes, all zero. */
  MemorySegment allocate(long bytes);
}
