package muster.protocol.prove;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.StateTrees;
import muster.proof.merge.Answer;
import muster.proof.merge.Query;
import muster.proof.roster.Roster;
import muster.protocol.view.Holdings;
import muster.protocol.wire.ConfirmMessage;
import muster.protocol.wire.ConfirmMessage.Confirm;
import org.jspecify.annotations.Nullable;

/**
 * The work of answering another hub's queries, which may wait for the disk. It passes between the
 * protocol's thread and a worker, and only one of them has it at a time.
 */
public final class Recheck {
  /** Where answers come from. It throws if it cannot give one. */
  public interface Source {
    Answer answer(Query query, Frontier frontier, Roster roster);
  }

  public enum State {
    OPEN,
    ANSWERED,
    /** The request's sizes do not lead to its state root here. */
    OTHER_FRONTIER,
    FAILED
  }

  /** The hashes of the first answers. They depend on nothing but the state and the queries. */
  public record Progress(Hash stateRoot, Bytes packedQueries, List<Hash> hashes) {}

  private final int asker;
  private final Confirm request;
  private final Holdings held;
  private final StateTrees trees;
  private final List<Hash> hashes = new ArrayList<>();
  private List<Bytes> queries = List.of();
  private @Nullable Frontier frontier;
  private @Nullable Roster roster;
  private Function<Answers, Hash> digestOf;
  private State state = State.OPEN;

  public Recheck(int asker, Confirm request, Holdings held, StateTrees trees) {
    this.asker = asker;
    this.trees = trees;
    this.request = request;
    this.held = held;
    this.digestOf = answers -> answers.digest(request.stateRoot());
  }

  /** Answers one more query, and says whether any is left. No request makes it throw. */
  public boolean step(Source source) {
    try {
      if (frontier == null) {
        queries = request.queries();
        frontier = namedFrontier();
      }
      if (frontier == null) {
        state = request.sizes().length == 0 ? State.FAILED : State.OTHER_FRONTIER;
        return false;
      }
      if (roster == null) {
        roster = Prover.rosterAt(held, frontier);
        ConfirmMessage.Shortening shortening = request.shortening();
        if (shortening != null) {
          digestOf = ShortDraft.of(asker, held, frontier, shortening, trees)::digest;
        }
      }
      if (hashes.size() < queries.size()) {
        Query query = Query.decode(queries.get(hashes.size()).toArray());
        hashes.add(source.answer(query, frontier, roster).hash());
      }
      state = hashes.size() < queries.size() ? State.OPEN : State.ANSWERED;
    } catch (RuntimeException _) {
      // A query that is not sound, damage, or an index that is behind: others are asked instead.
      state = State.FAILED;
    }
    return state == State.OPEN;
  }

  /** Before the first step, takes over what was done for the same queries at the same state. */
  public void goOnFrom(@Nullable Progress done) {
    if (done != null
        && done.stateRoot.equals(request.stateRoot())
        && done.packedQueries.equals(request.packedQueries())) {
      hashes.addAll(done.hashes);
    }
  }

  public Progress progress() {
    return new Progress(request.stateRoot(), request.packedQueries(), hashes);
  }

  public int queriesLeft() {
    return queries.size() - hashes.size();
  }

  public State state() {
    return state;
  }

  public Hash digest() {
    return digestOf.apply(new Answers(queries, hashes));
  }

  /** Null unless this hub holds all of it. */
  private @Nullable Frontier namedFrontier() {
    List<Entry> entries = new ArrayList<>(request.spelled());
    if (!entries.stream().allMatch(held::holds)) {
      return null;
    }
    Set<Long> spelled = entries.stream().map(Entry::unit).collect(Collectors.toSet());
    long[] sizes = request.sizes();
    for (int ordinal = 0; ordinal < sizes.length; ordinal++) {
      if (!spelled.contains(held.unitAt(ordinal))) {
        Entry prefix = held.prefixAt(ordinal, sizes[ordinal]);
        if (prefix == null) {
          return null;
        }
        entries.add(prefix);
      }
    }
    Frontier named = Frontier.of(entries);
    return trees.rootOf(named).equals(request.stateRoot()) ? named : null;
  }
}
