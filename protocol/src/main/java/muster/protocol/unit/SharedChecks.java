package muster.protocol.unit;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import muster.proof.claim.Receipt;
import muster.proof.crypto.Hash;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Checks that have passed, so that the units of one process need not repeat each other's. One
 * receipt covers all the units in a hub's bundle, and all units hold the same roster. It keeps at
 * most 65,536 receipts and 16 rosters, and is safe for use from several threads.
 */
public final class SharedChecks {
  private final Recent<Checked, Boolean> receipts = new Recent<>(32_768);
  private final Recent<Entry, Roster> rosters = new Recent<>(8);
  private final Object[] locks = Stream.generate(Object::new).limit(256).toArray();

  /** The checked roster whose log ends at {@code entry}, if it is remembered. */
  public @Nullable Roster roster(Entry entry) {
    return rosters.get(entry);
  }

  /** Remembers a roster that has been checked against its authority's signature. */
  public void remember(Roster roster) {
    rosters.put(roster.entry(), roster);
  }

  /**
   * To be held while a manifest's receipts are checked. All its units get them at one moment, and
   * would otherwise each find none checked yet.
   */
  Object lockOf(Hash manifestRoot) {
    return locks[Math.floorMod(manifestRoot.hashCode(), locks.length)];
  }

  boolean verifies(Receipt receipt, Hash cluster, VerifyingKey key, Hash manifestRoot) {
    Checked claim = new Checked(receipt, cluster, key, manifestRoot);
    if (receipts.get(claim) != null) {
      return true;
    }
    boolean valid = receipt.verifies(cluster, key, manifestRoot);
    if (valid) {
      receipts.put(claim, true);
    }
    return valid;
  }

  private record Checked(Receipt receipt, Hash cluster, VerifyingKey key, Hash manifestRoot) {
    @Override
    public int hashCode() {
      return manifestRoot.hashCode() + receipt.hub();
    }
  }

  /** Two generations, so that forgetting takes no lock. A race can only forget an entry early. */
  private static final class Recent<K, V> {
    private final int generationSize;
    private volatile Map<K, V> young = new ConcurrentHashMap<>();
    private volatile Map<K, V> old = Map.of();

    Recent(int generationSize) {
      this.generationSize = generationSize;
    }

    @Nullable V get(K key) {
      V value = young.get(key);
      return value != null ? value : old.get(key);
    }

    void put(K key, V value) {
      Map<K, V> current = young;
      current.put(key, value);
      if (current.size() >= generationSize) {
        old = current;
        young = new ConcurrentHashMap<>();
      }
    }
  }
}
