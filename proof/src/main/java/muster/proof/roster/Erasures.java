package muster.proof.roster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import muster.proof.log.FieldRecord;
import muster.proof.roster.RosterChange.Erase;

/**
 * All that some orders of the authority erase. An order never ends, and covers records that come
 * after it too. A protected record with no key is <i>erased</i> if one covers it, and otherwise its
 * key is <i>withheld</i>.
 *
 * @param expiries for each kind, the time before which its records have expired
 */
public record Erasures(Set<ErasedKey> keys, Map<String, Long> expiries) {
  public static final Erasures NONE = new Erasures(Set.of(), Map.of());

  public static Erasures ordered(Collection<Erase> orders) {
    return new Erasures(
        orders.stream()
            .flatMap(order -> order.keys().stream())
            .collect(Collectors.toUnmodifiableSet()),
        orders.stream()
            .flatMap(order -> order.expiries().stream())
            .collect(Collectors.toUnmodifiableMap(Expiry::kind, Expiry::beforeMillis, Math::max)));
  }

  /** An order on any branch of the roster is final, since no choice can bring a key back. */
  public static Erasures onAny(List<Roster> branches) {
    return branches.size() == 1
        ? branches.getFirst().erasures()
        : ordered(branches.stream().flatMap(branch -> branch.orders().stream()).toList());
  }

  public boolean isEmpty() {
    return keys.isEmpty() && expiries.isEmpty();
  }

  /** No order covers a plain record. */
  public boolean covers(FieldRecord record) {
    return record.isProtected()
        && !isEmpty()
        && covers(record.kind(), record.key(), record.timeMillis());
  }

  /** The same for a protected record with this header. */
  public boolean covers(String kind, String key, long timeMillis) {
    return hasExpired(kind, timeMillis)
        || (!keys.isEmpty() && keys.contains(ErasedKey.of(kind, key)));
  }

  public boolean hasExpired(String kind, long timeMillis) {
    Long beforeMillis = expiries.get(Membership.withoutSlips(kind));
    return beforeMillis != null && timeMillis < beforeMillis;
  }

  /** Whether that order erases nothing more than these do. */
  public boolean includes(Erase order) {
    return beyond(order).isEmpty();
  }

  /** What that order adds to these. */
  public Erase beyond(Erase order) {
    return new Erase(
        order.keys().stream().filter(key -> !keys.contains(key)).distinct().toList(),
        order.expiries().stream()
            .filter(each -> !hasExpired(each.kind(), each.beforeMillis() - 1))
            .toList());
  }

  public boolean isWithheld(FieldRecord record) {
    return record.isProtected() && record.recordKey() == null && !covers(record);
  }

  public boolean isAnyWithheld(List<FieldRecord> records) {
    for (int i = 0; i < records.size(); i++) {
      if (isWithheld(records.get(i))) {
        return true;
      }
    }
    return false;
  }

  /** The same records, without the keys of those that are covered. It copies only if it must. */
  public List<FieldRecord> applyTo(List<FieldRecord> records) {
    List<FieldRecord> changed = null;
    for (int i = 0; !isEmpty() && i < records.size(); i++) {
      FieldRecord record = records.get(i);
      if (record.recordKey() != null && covers(record)) {
        changed = changed == null ? new ArrayList<>(records) : changed;
        changed.set(i, record.withRecordKey(null));
      }
    }
    return changed == null ? records : changed;
  }
}
