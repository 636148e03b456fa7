package muster.protocol.attach;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.protocol.attach.AttachmentNode.Found;
import muster.protocol.attach.AttachmentNode.Search;
import muster.protocol.share.Coding;
import muster.protocol.share.Keepers;
import muster.protocol.share.ShareName;
import muster.protocol.share.ShareReceipts;
import muster.protocol.wire.AttachmentMessage.SendCoding;

/** Fetches the best kept coding of a file, from this hub or one that has signed for it. */
final class CodingSearch {
  private record Source(Signers signers, int hub) {}

  private final ShareContext context;
  private final Consumer<? super Search> then;
  private final Queue<Source> sources = new ArrayDeque<>();
  private boolean certain;

  /**
   * Nobody signs for a share that is damaged, is at a retired hub or is of another branch of the
   * roster. But this hub checked the codings of its {@code own} shares, and can read by those.
   */
  CodingSearch(
      ShareContext context,
      ShareCall.Result call,
      List<ShareName> own,
      Predicate<ShareName> wanted,
      Consumer<? super Search> then) {
    this.context = context;
    this.then = then;
    this.certain = call.allAnswered();
    List<ShareName> signed = call.codings().stream().map(each -> each.receipts().name()).toList();
    Stream<Signers> unsigned =
        own.stream().filter(name -> !signed.contains(name)).map(this::withNoSigner);
    Stream.concat(call.codings().stream(), unsigned)
        .sorted(
            Comparator.comparing((Signers each) -> !wanted.test(each.receipts().name()))
                .thenComparing(each -> each.count() > 0 && each.count() < each.keepers().needed()))
        .forEach(each -> {
          sources.add(new Source(each, context.self));
          each.receipts().signatures().forEach(one -> sources.add(new Source(each, one.hub())));
        });
  }

  void advance() {
    Source source = sources.poll();
    if (source == null) {
      context.host.callRetiredHubs();
      then.accept(new Search(null, certain));
      return;
    }
    ShareName name = source.signers.receipts().name();
    context.ask(
        source.hub,
        id -> new SendCoding(id, name),
        2 * ShareContext.PROMPT_MILLIS,
        Coding::read,
        coding -> {
          if (coding == null
              || !coding.name().equals(name)
              || (source.hub != context.self && !coding.isCertified(context.roster))) {
            failedAt(source.hub);
          } else if (context.hasErased(coding.attached())) {
            advance();
          } else {
            then.accept(new Search(new Found(coding, source.signers), true));
          }
        });
  }

  private void failedAt(int hub) {
    if (hub != context.self) {
      certain = false;
      sources.removeIf(other -> other.hub == hub);
    }
    advance();
  }

  private Signers withNoSigner(ShareName name) {
    int epoch = name.isOn(context.roster) ? name.epoch() : context.roster.quorum().epoch();
    return new Signers(new ShareReceipts(name, List.of()), Keepers.of(context.roster, epoch));
  }
}
