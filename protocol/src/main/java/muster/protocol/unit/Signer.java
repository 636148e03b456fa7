package muster.protocol.unit;

import java.util.ArrayDeque;
import java.util.List;
import muster.proof.claim.Manifest;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.unit.UnitLog.Stretch;
import org.jspecify.annotations.Nullable;

/** The one place where a unit's key is used on its log. For one thread at a time. */
public final class Signer {
  /** More than are under way at once, unless saving is slow. */
  private static final int MAX_RECENT_HEADS = 32;

  private final Hash cluster;
  private final long unit;
  private final SigningKey key;

  /** Heads whose receipts may yet come, oldest first. */
  private final ArrayDeque<Head> recent = new ArrayDeque<>(1);

  public Signer(Hash cluster, long unit, SigningKey key) {
    this.cluster = cluster;
    this.unit = unit;
    this.key = key;
  }

  public long unit() {
    return unit;
  }

  Entry entry(Peaks log) {
    return new Entry(unit, log.size(), log.root());
  }

  /** Signs a stretch. One that continues the link's last run leaves out what came before it. */
  public Run run(Stretch stretch, boolean continues, Moment now) {
    Head head = Head.sign(cluster, key, entry(stretch.after()), now.wallMillis());
    if (recent.size() == MAX_RECENT_HEADS) {
      recent.removeFirst();
    }
    recent.add(head);
    Peaks before = stretch.before();
    return new Run(before.size(), continues ? null : before, stretch.records(), Seal.of(head));
  }

  /** Signs a head with no records. */
  Run head(Peaks log, Moment now) {
    return run(new Stretch(log, List.of(), log), false, now);
  }

  /**
   * What a manifest must list for its receipts to count. Signing is deterministic, so this gives
   * the very head that was sent, and a receipt for a spoiled copy of it never verifies.
   */
  Hash manifestLeaf(Entry own, @Nullable Long headTimeMillis) {
    return headTimeMillis == null ? Manifest.leaf(own) : Manifest.leaf(head(own, headTimeMillis));
  }

  private Head head(Entry own, long timeMillis) {
    while (!recent.isEmpty() && recent.getFirst().size() < own.size()) {
      recent.removeFirst();
    }
    for (Head sent : recent) {
      if (sent.timeMillis() == timeMillis && sent.entry().equals(own)) {
        return sent;
      }
    }
    return Head.sign(cluster, key, own, timeMillis);
  }

  public boolean signed(Head head) {
    return head.unit() == unit && head.verifies(cluster, key.verifyingKey());
  }
}
