package muster.lab.drill;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import muster.protocol.sample.ColumnStore;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Stripe;

final class MemoryColumnStore implements ColumnStore {
  private final Map<Stripe, Custody> columns = new LinkedHashMap<>();

  @Override
  public List<Stripe> stripes(long unit) {
    return columns.keySet().stream().filter(stripe -> stripe.unit() == unit).toList();
  }

  @Override
  public Custody read(Stripe stripe) {
    return columns.get(stripe);
  }

  @Override
  public boolean put(Custody custody, Stripe replaced) {
    columns.remove(replaced);
    columns.put(custody.stripe(), Custody.fromBytes(custody.toBytes()));
    return true;
  }

  void clear() {
    columns.clear();
  }

  /** Loses the columns of the branch, or of its last stripe if it has several. */
  void lose(MadeLog log) {
    columns.keySet().removeIf(stripe -> stripe.entry().equals(log.entry()));
  }

  List<Long> starts(long unit) {
    return stripes(unit).stream().map(Stripe::from).sorted().toList();
  }

  /** The column of a log's first record. */
  Custody first(MadeLog log) {
    return find(log, stripe -> stripe.from() == 0);
  }

  /** The column of a log's last record. */
  Custody last(MadeLog log) {
    return find(log, stripe -> stripe.entry().equals(log.entry()));
  }

  private Custody find(MadeLog log, Predicate<Stripe> wanted) {
    return stripes(log.entry().unit()).stream()
        .filter(wanted)
        .findAny()
        .map(this::read)
        .orElse(null);
  }
}
