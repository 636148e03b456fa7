package muster.protocol.attach;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.protocol.share.Keepers;
import muster.protocol.share.ShareName;
import muster.protocol.wire.AttachmentMessage.CompareShares;

/** Learns which hubs in reach have shares of the files on one page of this hub's. */
final class ShareCensus {
  static final int PAGE = 64;

  /**
   * It has nothing to lose, and may have more codings than a list holds: one for each protected
   * record.
   */
  static final Hash EMPTY_FILE = Hash.of(new byte[0]);

  /** A list of this length may have been cut, and says nothing from its last file on. */
  private static final int MAX_LISTED = 1_024;

  /** A hub's sound shares, and the files of which an error of its disk may hide more. */
  private record Answer(List<ShareName> listed, Predicate<Hash> mayHide) {
    static Answer read(Decoder in, List<ShareName> asked) {
      List<ShareName> listed = in.bool() ? in.list(MAX_LISTED, ShareName::read) : asked;
      if (in.remaining() == 0) {
        return new Answer(listed, _ -> false);
      }
      return new Answer(listed, in.bool() ? in.list(MAX_LISTED, Hash::read)::contains : _ -> true);
    }
  }

  /**
   * Who has which coding of one file.
   *
   * @param heard the hubs that have told of all the shares of it that they can give
   * @param certain those of them that surely have no more
   */
  record Holders(Set<Integer> heard, Set<Integer> certain, Map<ShareName, Set<Integer>> byCoding) {
    Set<Integer> of(ShareName name) {
      return byCoding.getOrDefault(name, Set.of());
    }

    /** The last epoch with a coding of that file that today's hubs have saved, or -1. */
    int savedEpoch(ShareName name, ShareContext context) {
      return byCoding.keySet().stream()
          .filter(other -> other.hasFileOf(name) && other.isOn(context.roster))
          .filter(other -> isSaved(other, context.keepers(other)))
          .mapToInt(ShareName::epoch)
          .max()
          .orElse(-1);
    }

    private boolean isSaved(ShareName name, Keepers keepers) {
      return keepers.hubs().stream().filter(of(name)::contains).count() >= keepers.receipts();
    }
  }

  private final ShareContext context;
  private final Consumer<ShareCensus> then;
  private final Map<Hash, Holders> byFile = new HashMap<>();
  private int awaited = 1;

  private ShareCensus(ShareContext context, Consumer<ShareCensus> then) {
    this.context = context;
    this.then = then;
  }

  static void take(
      ShareContext context, OwnShares own, List<ShareName> page, Consumer<ShareCensus> then) {
    ShareCensus census = new ShareCensus(context, then);
    ShareDisk.Listing here = context.disk.shares(startOf(page), page.getLast().hash(), MAX_LISTED);
    List<ShareName> sound =
        Stream.concat(here.names().stream(), page.stream())
            .filter(name -> !own.isDamaged(name))
            .toList();
    census.count(context.self, page, new Answer(sound, _ -> !here.whole()));
    context.hubsInReach().stream()
        .filter(hub -> hub != context.self)
        .forEach(hub -> census.ask(hub, page));
    context.later(census::answered);
  }

  static void answer(ShareContext context, OwnShares own, int hub, CompareShares request) {
    ShareDisk.Listing here =
        context.disk.shares(request.after(), request.last().hash(), MAX_LISTED + own.damaged());
    List<ShareName> sound =
        here.names().stream().filter(name -> !own.isDamaged(name)).limit(MAX_LISTED).toList();
    List<Hash> unreadable =
        here.names().stream().filter(own::isUnreadable).map(ShareName::hash).toList();
    boolean same = digest(sound).equals(request.digest());
    boolean namesAll = here.whole() && unreadable.size() <= MAX_LISTED;
    context.answer(
        hub,
        request,
        out -> {
          out.optional(same ? null : sound, (all, to) -> to.list(all, ShareName::write));
          if (!namesAll || !unreadable.isEmpty()) {
            out.optional(
                namesAll ? unreadable : null,
                (all, to) -> to.list(all, (file, list) -> list.hash(file)));
          }
        });
  }

  Holders of(Hash file) {
    return byFile.computeIfAbsent(
        file, _ -> new Holders(new HashSet<>(), new HashSet<>(), new TreeMap<>()));
  }

  private void ask(int hub, List<ShareName> names) {
    awaited++;
    context.ask(
        hub,
        id -> new CompareShares(id, startOf(names), names.getLast(), digest(names)),
        ShareContext.PROMPT_MILLIS,
        in -> Answer.read(in, names),
        answer -> {
          if (answer != null && answer.listed.size() < MAX_LISTED) {
            count(hub, names, answer);
          } else if (answer != null && !names.getFirst().hash().equals(names.getLast().hash())) {
            names.stream()
                .collect(Collectors.groupingBy(ShareName::hash, TreeMap::new, Collectors.toList()))
                .values()
                .forEach(ofOneFile -> ask(hub, ofOneFile));
          }
          answered();
        });
  }

  private void count(int hub, List<ShareName> asked, Answer answer) {
    Set<Hash> files = asked.stream().map(ShareName::hash).collect(Collectors.toSet());
    files.forEach(file -> of(file).heard.add(hub));
    files.stream().filter(answer.mayHide.negate()).forEach(file -> of(file).certain.add(hub));
    for (ShareName name : answer.listed) {
      if (files.contains(name.hash())) {
        of(name.hash()).byCoding.computeIfAbsent(name, _ -> new HashSet<>()).add(hub);
      }
    }
  }

  private void answered() {
    if (--awaited == 0) {
      then.accept(this);
    }
  }

  private static ShareName startOf(List<ShareName> names) {
    return ShareName.before(names.getFirst().hash());
  }

  private static Hash digest(List<ShareName> names) {
    return Hash.of(new Encoder().list(names, ShareName::write));
  }
}
