package muster.proof.scratch;

import java.util.stream.LongStream;
import muster.proof.crypto.Hash;

/** A list of numbers for each hash. */
public final class ScratchLists {
  private final ScratchTable newest;
  private final ScratchSpace links;

  public ScratchLists(Scratch scratch) {
    newest = new ScratchTable(scratch);
    links = new ScratchSpace(scratch);
  }

  public boolean isEmpty() {
    return newest.isEmpty();
  }

  /** Says whether the key's list was empty. */
  public boolean add(Hash key, long value) {
    long link = links.reserve(2 * Long.BYTES);
    long earlier = newest.put(key, link);
    links.setLong(link, earlier);
    links.setLong(link + Long.BYTES, value);
    return earlier == 0;
  }

  /** The newest first. */
  public LongStream get(Hash key) {
    return LongStream.iterate(newest.get(key), link -> link != 0, links::longAt)
        .map(link -> links.longAt(link + Long.BYTES));
  }
}
