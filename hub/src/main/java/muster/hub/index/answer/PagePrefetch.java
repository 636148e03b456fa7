package muster.hub.index.answer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.store.Prefetch;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.Query;
import muster.protocol.replica.Branch;

/**
 * Answers with a {@link Prefetch} of the page's records, since keys in order lie all over the disk.
 */
public final class PagePrefetch {
  /** A record that is in the kernel's cache, but far from the last one, takes longer. */
  private static final long SLOW_READ_NANOS = 5_000;

  private PagePrefetch() {}

  public static Answer answer(Query query, QuerySource source, Executor threads) {
    if (!(query instanceof Query.History
        || (query instanceof Query.Select some && !some.keys().text().isEmpty())
        || (query instanceof Query.Values values && !values.keys().exact()))) {
      return new Lookup(query, source).answer();
    }
    try (Prefetch prefetch =
        new Prefetch(
            () -> likelyRecords(query, source).stream().map(one -> likely(one, source)),
            SLOW_READ_NANOS,
            threads)) {
      return new Lookup(query, source.readingThrough(prefetch)).answer();
    }
  }

  private static Prefetch.Likely likely(RecordAddress address, QuerySource source) {
    Branch branch = source.carrier(source.scope().unitOf(address.segment()), address.segment());
    return new Prefetch.Likely(address, branch);
  }

  private static List<RecordAddress> likelyRecords(Query query, QuerySource source) {
    List<RecordAddress> addresses = new ArrayList<>();
    AtomicInteger seriesLeft = new AtomicInteger(query.page().limit());
    new Lookup(query, source)
        .open(
            Objects.requireNonNull(query.keys()),
            (series, view) -> {
              if (series.op() == Op.LOG || query instanceof Query.History) {
                int first = addresses.size();
                new OpenSeries(source, view, series)
                    .reader()
                    .visitUnlisted(posting -> {
                      if (addresses.size() < query.page().limit()
                          && posting.position() < source.scope().end(posting.segment())) {
                        addresses.add(new RecordAddress(posting.segment(), posting.position()));
                      }
                    });
                addresses
                    .subList(first, addresses.size())
                    .sort(Comparator.comparing(source::slotOf));
              }
              return addresses.size() < query.page().limit() && seriesLeft.decrementAndGet() > 0;
            });
    return addresses;
  }
}
