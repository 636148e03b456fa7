package muster.proof.log;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.tree.NamespaceProof;
import muster.proof.tree.NmtNode;

/**
 * Shows, against a state root alone, that some entries are all the branches of a unit, or that the
 * frontier does not know the unit.
 */
public record UnitProof(
    List<Entry> entries, int entryCount, NmtNode treeRoot, NamespaceProof proof) {
  public UnitProof {
    entries = List.copyOf(entries);
  }

  /** The frontier must have an entry. */
  public static UnitProof of(Frontier frontier, long unit, StateTrees trees) {
    List<Entry> entries = frontier.entriesOf(unit);
    int count = frontier.entries().size();
    return trees.with(
        frontier,
        tree ->
            new UnitProof(
                entries,
                count,
                tree.node(0, count),
                NamespaceProof.of(tree::node, count, tree.placeOf(unit), entries.size())));
  }

  public static UnitProof read(Decoder in) {
    return new UnitProof(
        in.list(Frontier.MAX_ENTRIES, Entry::read),
        in.count(Frontier.MAX_ENTRIES),
        NmtNode.read(in),
        NamespaceProof.read(in));
  }

  public void write(Encoder out) {
    treeRoot.write(out.list(entries, Entry::write).varint(entryCount));
    proof.write(out);
  }

  public boolean verifies(Hash stateRoot, long unit) {
    List<byte[]> data = entries.stream().map(Frontier::leafData).toList();
    return Frontier.stateRoot(entryCount, treeRoot).equals(stateRoot)
        && entries.stream().allMatch(entry -> entry.unit() == unit)
        && proof.verifies(treeRoot, entryCount, unit, data);
  }
}
