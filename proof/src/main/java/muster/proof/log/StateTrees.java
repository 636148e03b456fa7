package muster.proof.log;

import java.util.Deque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Function;
import muster.proof.crypto.Hash;

/**
 * The state trees of one frontier after another, each hashed only where it differs from an earlier
 * one. Thread-safe.
 */
public final class StateTrees {
  private static final int MAX_IDLE = 2;

  private final Deque<StateTree> idle = new LinkedBlockingDeque<>(MAX_IDLE);

  /** Lends out the tree of a frontier that has an entry. It must not be changed. */
  public <T> T with(Frontier frontier, Function<StateTree, T> use) {
    StateTree tree = idle.pollFirst();
    if (tree == null || !tree.moveTo(frontier)) {
      tree = new StateTree(frontier);
    }
    frontier.noteRoot(tree.root());
    T result = use.apply(tree);
    idle.offerFirst(tree);
    return result;
  }

  /** As {@link Frontier#root}, which then costs nothing. */
  public Hash rootOf(Frontier frontier) {
    return frontier.entries().isEmpty() ? frontier.root() : with(frontier, StateTree::root);
  }
}
