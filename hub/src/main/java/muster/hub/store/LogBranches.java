package muster.hub.store;

import java.util.ArrayList;
import java.util.List;
import muster.hub.store.StoredBranch.Lineage;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;
import muster.proof.tree.Subtrees;

/**
 * How the branches of a log grow, fork and are cut back. A log is an immutable list of branches by
 * id. A live write and its replay both come through here, so they fill the same pages.
 */
record LogBranches(Pages pages, RecordReader reader) {
  /** The id of the branch that gets records put after the first {@code start} of {@code base}. */
  static int target(List<StoredBranch> log, int base, long start) {
    return base >= 0 && start == log.get(base).size() ? base : log.size();
  }

  /** Whether the log has this branch, and it stored a record at this position. */
  static boolean owns(List<StoredBranch> log, int id, long position) {
    return id >= 0
        && id < log.size()
        && position >= log.get(id).forkAt()
        && position < log.get(id).size();
  }

  /** The branch that stored the record which {@code branch} has at this position. */
  static StoredBranch owner(List<StoredBranch> log, StoredBranch branch, long position) {
    StoredBranch owner = branch;
    while (position < owner.forkAt()) {
      owner = log.get(owner.parent());
    }
    return owner;
  }

  List<StoredBranch> append(
      List<StoredBranch> log,
      Write.Append write,
      Subtrees nodes,
      long address,
      Hash root,
      Seal seal) {
    boolean grows = write.branch() < log.size();
    Lineage lineage;
    Tree before;
    if (grows) {
      lineage = log.get(write.branch()).lineage();
      before = log.get(write.branch()).tree();
    } else if (write.start() == 0) {
      lineage = new Lineage(write.unit(), write.branch(), -1, 0, reader);
      before = Tree.empty(pages);
    } else {
      StoredBranch parent = owner(log, log.get(write.base()), write.start() - 1);
      lineage = new Lineage(write.unit(), write.branch(), parent.id(), write.start(), reader);
      before = parent.tree().prefix(write.start());
    }
    Tree tree = before.append(write.leaves(), nodes, address);
    lineage.reached().put(tree.size(), root);
    StoredBranch grown = new StoredBranch(lineage, tree, root, seal);
    if (grows && log.size() == 1) {
      return List.of(grown);
    }
    StoredBranch[] after = log.toArray(new StoredBranch[grows ? log.size() : log.size() + 1]);
    after[write.branch()] = grown;
    return List.of(after);
  }

  /** Whether a log has one branch, and this seals a prefix of it. */
  static boolean reaches(List<StoredBranch> log, Seal seal) {
    return log.size() == 1
        && seal.size() > 0
        && seal.size() <= log.getFirst().size()
        && seal.seals(Peaks.of(log.getFirst(), seal.size()));
  }

  /** Cuts a log back to a seal that it {@link #reaches}. */
  List<StoredBranch> rewind(List<StoredBranch> log, Seal seal) {
    StoredBranch branch = log.getFirst();
    Tree tree = branch.tree().prefix(seal.size());
    return renumbered(
        List.of(new StoredBranch(branch.lineage(), tree, branch.rootAt(seal.size()), seal)));
  }

  /** Cuts every branch that includes the named record back to just before it. */
  List<StoredBranch> forget(List<StoredBranch> log, Write.Forget write) {
    long from = write.from();
    List<StoredBranch> kept = new ArrayList<>();
    for (StoredBranch branch : log) {
      if (branch.size() <= from || owner(log, branch, from).id() != write.branch()) {
        kept.add(branch);
      } else if (branch.id() == write.branch() && from > 0) {
        // The other branches that include the record would all come out the same as this one.
        Tree tree = branch.tree().prefix(from);
        Seal seal = branch.seal().at(branch, from);
        kept.add(new StoredBranch(branch.lineage(), tree, branch.rootAt(from), seal));
      }
    }
    for (int i = kept.size() - 1; i >= 0; i--) {
      StoredBranch branch = kept.remove(i);
      if (kept.stream().noneMatch(other -> other.holds(branch.size(), branch.root()))) {
        kept.add(i, branch);
      }
    }
    return renumbered(kept);
  }

  private List<StoredBranch> renumbered(List<StoredBranch> branches) {
    List<StoredBranch> log = new ArrayList<>();
    for (StoredBranch branch : branches) {
      int parent = -1;
      long forkAt = 0;
      for (StoredBranch earlier : log) {
        long shared = earlier.tree().sharedWith(branch.tree());
        if (shared > forkAt) {
          parent = earlier.id();
          forkAt = shared;
        }
      }
      Lineage lineage = new Lineage(branch.unit(), log.size(), parent, forkAt, reader);
      log.add(new StoredBranch(lineage, branch.tree(), branch.root(), branch.seal()));
    }
    return List.copyOf(log);
  }

  static void write(StoredBranch branch, Encoder out) {
    out.varint(branch.id()).varint(branch.parent() + 1L).varint(branch.forkAt());
    branch.tree().write(out);
    branch.seal().write(out);
  }

  StoredBranch read(long unit, Decoder in) {
    int id = in.count(Integer.MAX_VALUE);
    Lineage lineage = new Lineage(unit, id, in.count(id) - 1, in.varint(), reader);
    Tree tree = Tree.read(in, pages);
    return new StoredBranch(lineage, tree, Peaks.of(tree, tree.size()).root(), Seal.read(in));
  }
}
