package muster.hub.index.write;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.hub.index.format.BranchSegment;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.kv.OrderedStore;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.hub.index.kv.StoreException;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;

/** How far the store goes. It is written with each epoch, so the two always agree. */
public record IndexProgress(long nextEpoch, List<BranchSegment> segments) {
  /** The version of everything in the index. An index of any other version is rebuilt. */
  private static final int VERSION = 24;

  public static IndexProgress load(OrderedStore store) {
    byte[] stored = store.get(IndexKeys.progress());
    try {
      return stored == null
          ? new IndexProgress(0, List.of())
          : Decoder.whole(stored, IndexProgress::read);
    } catch (MalformedException e) {
      throw new StoreException(String.valueOf(e.getMessage()), true, e);
    }
  }

  Pair toPair() {
    Encoder out = new Encoder().u8(VERSION).varint(nextEpoch).list(segments, BranchSegment::write);
    return new Pair(IndexKeys.progress(), out.toByteArray());
  }

  public Map<Long, List<BranchSegment>> segmentsByUnit() {
    Map<Long, List<BranchSegment>> byUnit = new HashMap<>();
    for (BranchSegment segment : segments) {
      byUnit.computeIfAbsent(segment.unit(), _ -> new ArrayList<>(1)).add(segment);
    }
    return byUnit;
  }

  private static IndexProgress read(Decoder in) {
    in.version(VERSION, "the query index");
    return new IndexProgress(in.varint(), in.list(in.remaining(), BranchSegment::read));
  }
}
