package muster.protocol.attach;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import muster.proof.crypto.Hash;
import muster.proof.crypto.RunningHash;
import muster.protocol.share.Coding;
import muster.protocol.stripe.Grid;
import org.jspecify.annotations.Nullable;

/**
 * Reads a whole file, a stripe at a step, to check its hash and compute the roots of its columns.
 */
final class CodingPass {
  /** Gives one stripe, or null. */
  interface Stripes {
    void read(int stripe, Consumer<@Nullable Grid> then);
  }

  private final ShareContext context;
  private final Coding shape;
  private final int columns;
  private final Stripes stripes;
  private final Consumer<@Nullable Coding> then;
  private final RunningHash hash = new RunningHash();
  private final List<List<Hash>> roots = new ArrayList<>();

  /** {@code then} gets the true coding of that shape, unsigned, or null if this is not the file. */
  CodingPass(ShareContext context, Coding shape, Stripes stripes, Consumer<@Nullable Coding> then) {
    this.context = context;
    this.shape = shape;
    this.columns = context.keepers(shape.name()).slots().size();
    this.stripes = stripes;
    this.then = then;
  }

  void advance() {
    context.later(() -> {
      if (roots.size() < shape.stripes()) {
        stripes.read(roots.size(), this::take);
      } else {
        then.accept(
            hash.finish().equals(shape.file().hash()) ? shape.with(roots, List.of()) : null);
      }
    });
  }

  private void take(@Nullable Grid grid) {
    if (grid == null) {
      then.accept(null);
    } else {
      hash.add(grid.content());
      roots.add(grid.columnRoots(columns));
      advance();
    }
  }
}
