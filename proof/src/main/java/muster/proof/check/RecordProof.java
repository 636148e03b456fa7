package muster.proof.check;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.tree.HashTree;
import muster.proof.tree.LogProofs;
import muster.proof.tree.TreeNodes;

/** One record with its RFC 6962 audit path to an entry's root. */
public record RecordProof(FieldRecord record, List<Hash> path) {
  private static final int MAX_PATH = 63;

  public RecordProof {
    path = List.copyOf(path);
  }

  /** The proof of the record at {@code position} in a log's first {@code size}. */
  public static RecordProof of(FieldRecord record, TreeNodes nodes, long position, long size) {
    return new RecordProof(record, LogProofs.inclusion(nodes, position, size));
  }

  public static RecordProof read(Decoder in) {
    return new RecordProof(FieldRecord.readWithKey(in), in.list(MAX_PATH, Hash::read));
  }

  public void write(Encoder out) {
    record.writeWithKey(out);
    out.list(path, Hash::write);
  }

  public boolean verifies(Entry entry, long position) {
    return position >= 0
        && position < entry.size()
        && path.size() == HashTree.pathLength(position, entry.size())
        && HashTree.rootFromPath(record.leafHash(), position, entry.size(), path)
            .equals(entry.root());
  }
}
