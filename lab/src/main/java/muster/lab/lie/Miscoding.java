package muster.lab.lie;

import java.util.List;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Seal;
import muster.proof.log.UnitId;
import muster.proof.tree.Peaks;
import muster.protocol.node.Effect;
import muster.protocol.node.Node;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;

/**
 * Shows a hub's sampler altered records under their true hashes. It then signs wrong codings, and
 * serves cells that fit them, so only the records' own hashes give it away.
 */
public final class Miscoding {
  private Miscoding() {}

  /** The node to drive in place of the real one. */
  public static Node around(Node real) {
    return (event, now) ->
        real.handle(event, now).stream()
            .map(effect ->
                effect instanceof Effect.Publish(HubView view)
                    ? new Effect.Publish(altered(view))
                    : effect)
            .toList();
  }

  private static HubView altered(HubView view) {
    Holdings held = view.holdings();
    List<List<Branch>> logs =
        held.logs().stream().map(log -> log.stream().<Branch>map(Altered::new).toList()).toList();
    Holdings shown =
        new Holdings(
            held.roster(),
            held.rosterBranches(),
            held.rosterForked(),
            logs,
            held.sizes(),
            held.forked(),
            held.version());
    return new HubView(
        view.hub(),
        view.enrolled(),
        view.storingRoster(),
        shown,
        view.standing(),
        view.writable(),
        view.witnesses(),
        view.own(),
        view.heard(),
        view.sync());
  }

  private record Altered(Branch real) implements Branch {
    @Override
    public List<FieldRecord> read(long from, long to, int maxBytes) {
      List<FieldRecord> records = real.read(from, to, maxBytes);
      return unit() == UnitId.ROSTER ? records : records.stream().map(Tampering::flipped).toList();
    }

    @Override
    public long unit() {
      return real.unit();
    }

    @Override
    public int id() {
      return real.id();
    }

    @Override
    public int parent() {
      return real.parent();
    }

    @Override
    public long forkAt() {
      return real.forkAt();
    }

    @Override
    public long size() {
      return real.size();
    }

    @Override
    public Hash root() {
      return real.root();
    }

    @Override
    public Peaks peaks() {
      return real.peaks();
    }

    @Override
    public Seal seal() {
      return real.seal();
    }

    @Override
    public Hash rootAt(long size) {
      return real.rootAt(size);
    }

    @Override
    public Hash node(int level, long index) {
      return real.node(level, index);
    }
  }
}
