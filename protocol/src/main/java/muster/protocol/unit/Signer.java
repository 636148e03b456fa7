package muster.protocol.unit;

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

/** The one place where a unit's key is used on its log. */
public record Signer(Hash cluster, long unit, SigningKey key) {
  Entry entry(Peaks log) {
    return new Entry(unit, log.size(), log.root());
  }

  /** Signs a stretch. One that continues the link's last run leaves out what came before it. */
  public Run run(Stretch stretch, boolean continues, Moment now) {
    Head head = Head.sign(cluster, key, entry(stretch.after()), now.wallMillis());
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
    return headTimeMillis == null
        ? Manifest.leaf(own)
        : Manifest.leaf(Head.sign(cluster, key, own, headTimeMillis));
  }

  public boolean signed(Head head) {
    return head.unit() == unit && head.verifies(cluster, key.verifyingKey());
  }
}
